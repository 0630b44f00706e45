#include "diagnostics/block_stages.h"

namespace blockrelay {

std::vector<BlockStage> get_block_stages(const BlockSummary& summary) {
  const AssemblyStatistics& assembly = summary.assembly;
  const std::pair<std::string_view, std::optional<TimePoint>> times[] = {
      {"first_symbol", assembly.first_symbol_time},
      {"manifest", assembly.manifest_time},
      {"matched", assembly.matched_time},
      {"last_symbol", assembly.last_symbol_time},
      {"decoded", assembly.decoded_time},
      {"fetch_started", summary.fetch_start_time},
      {"first_fetched", summary.first_fetched_time},
      {"verified", summary.verified_time},
      {"written", summary.written_time},
      {"held", summary.held_time}};
  std::vector<BlockStage> stages;
  for (const auto& [name, time] : times) {
    if (time) stages.push_back({name, std::max(*time, summary.start_time) - summary.start_time});
  }
  return stages;
}

std::string_view get_origin_name(BlockOrigin origin) {
  return std::array{"published", "stream", "synchronisation"}[static_cast<std::size_t>(origin)];
}

std::string_view get_event_name(BlockState type) {
  return std::array{"held", "delivered", "invalid"}[static_cast<std::size_t>(type)];
}

}  // namespace blockrelay
