#include <fmt/core.h>

#include "testnet/disk/memory_block_store.h"
#include "testnet/simulator/modelled_pool_log.h"

namespace blockrelay::testnet {
namespace {

class ModelledDisk final : public NodeDisk, private MemoryBlockStore {
 public:
  explicit ModelledDisk(std::uint64_t log_id) : log_id_(log_id) {}

  BlockStore& open_store(const PoolLogSettings& settings) override {
    pool_log_.restart(settings);
    return *this;
  }
  void lose_power(const std::function<void()>&) override {}

  std::optional<EventCursor> find_event_cursor(std::string_view event_id) override {
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (format_event_id(index) == event_id) return index + 1;
    }
    return std::nullopt;
  }

  EventPage read_events(EventCursor cursor) override {
    EventPage page{.next_cursor = cursor};
    const std::uint64_t prune_height = get_totals().prune_height;
    for (; page.next_cursor < events.size(); ++page.next_cursor) {
      const BlockEvent& event = events[page.next_cursor];
      if (event.height >= prune_height && get_row(event.block_id).has_events) {
        page.events.push_back({event, format_event_id(page.next_cursor)});
      } else if (page.events.empty()) {
        page.pruned = {std::max(prune_height, event.height + 1), format_event_id(page.next_cursor)};
      } else {
        break;
      }
    }
    page.is_at_end = page.next_cursor >= events.size();
    return page;
  }

 private:
  PoolLog* get_pool_log() override { return &pool_log_; }

  std::string format_event_id(std::size_t index) const {
    return fmt::format("{:x}-{}", log_id_, index);
  }

  std::uint64_t log_id_;
  ModelledPoolLog pool_log_{*this};
};

}  // namespace

std::unique_ptr<NodeDisk> create_modelled_disk(std::uint64_t seed) {
  return std::make_unique<ModelledDisk>(seed);
}

}  // namespace blockrelay::testnet
