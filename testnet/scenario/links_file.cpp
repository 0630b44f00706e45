#include "testnet/scenario/links_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/input_error.h"
#include "testnet/scenario/input_file.h"

namespace blockrelay::testnet {
namespace {

constexpr std::size_t kMaxLinksFileBytes = 64 << 20;

/// The one-way delays, by the lower and the higher node.
using LinkDelays = std::map<std::pair<NodeIndex, NodeIndex>, Duration>;

void parse_link(const NetworkSettings& settings, const std::string& line, LinkDelays& delays) {
  std::istringstream fields(line.substr(0, line.find('#')));
  if ((fields >> std::ws).eof()) return;
  std::uint64_t node = 0, peer = 0;
  double rtt_ms = 0;
  if (std::string rest; !(fields >> node >> peer >> rtt_ms) || fields >> rest)
    throw InputError(quote_text(line) + " is not `node peer rtt_ms`");
  const NodeIndex first = check_range("node", node, 0, settings.node_count - 1);
  const NodeIndex second = check_range("peer", peer, 0, settings.node_count - 1);
  if (first == second) throw InputError(fmt::format("node={} is its own peer", node));
  if (rtt_ms < settings.rtt_ms.minimum || rtt_ms > settings.rtt_ms.maximum) {
    throw InputError(fmt::format("rtt_ms={} is outside network.rtt_ms=[{}, {}]", rtt_ms,
                                 settings.rtt_ms.minimum, settings.rtt_ms.maximum));
  }
  const Duration delay = from_seconds(rtt_ms / 2e3);
  if (delays.emplace(std::minmax(first, second), delay).first->second != delay)
    throw InputError(fmt::format("node={} and peer={} already have another rtt_ms", node, peer));
}

LinkDelays read_link_delays(const NetworkSettings& settings) {
  const Bytes contents = read_input_file(settings.links_file, kMaxLinksFileBytes);
  std::string text(contents.begin(), contents.end());
  if (constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf"; text.starts_with(kByteOrderMark))
    text.erase(0, kByteOrderMark.size());
  std::istringstream lines(text);
  LinkDelays delays;
  std::string line;
  for (std::size_t line_number = 1; std::getline(lines, line); ++line_number) {
    try {
      parse_link(settings, line, delays);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", settings.links_file, line_number, error.what()));
    }
  }
  return delays;
}

}  // namespace

void load_links_file(const NetworkSettings& settings, Topology& topology) {
  const auto delays = std::make_shared<const LinkDelays>(read_link_delays(settings));
  // The order of the keys leaves each list sorted.
  for (const auto& [nodes, delay] : *delays) {
    topology.peers[nodes.first].push_back(nodes.second);
    topology.peers[nodes.second].push_back(nodes.first);
  }
  topology.network.get_path = [delays, get_path = topology.network.get_path](
                                  NodeIndex source, NodeIndex destination) {
    PathProperties path = get_path(source, destination);
    const auto entry = delays->find(std::minmax(source, destination));
    if (entry != delays->end()) path.one_way_delay = entry->second;
    return path;
  };
  const std::vector<Duration> distances = compute_shortest_delays(topology, 0);
  if (const auto distance = std::ranges::find(distances, Duration::max());
      distance != distances.end()) {
    throw InputError(fmt::format("{}: no links connect node={} with node 0", settings.links_file,
                                 distance - distances.begin()));
  }
}

}  // namespace blockrelay::testnet
