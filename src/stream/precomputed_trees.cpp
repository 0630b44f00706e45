#include "stream/precomputed_trees.h"

#include <algorithm>
#include <numeric>

#include "stream/parameters.h"

namespace blockrelay {
namespace {

/// A faulty producer cannot claim a priority beyond this many heights above the tip.
constexpr std::uint64_t kMaxBeaconLead = 16;
/// A stream postpones the next round by this time, up to twice this time after the previous round.
constexpr Duration kStreamDuration = 1s;
/// The packet headers of a message and of its acknowledgement.
constexpr std::size_t kTreeMessageOverheadBytes = 160;
/// A claimed uplink counts as at most this multiple of the median, or of the claimed mean.
constexpr double kMaxRelativeUplink = 2;

/// A producer whose turns are at most this many heights apart has frequent turns.
constexpr std::uint64_t kMaxFrequentTurnDistance = 2 * kMaxTreeCount;

/// previous_height is 0 if there was no turn.
bool is_recent_turn(std::uint64_t previous_height, std::uint64_t height) {
  return previous_height > 0 && height <= previous_height + kMaxFrequentTurnDistance;
}

int count_subscriptions(const TreeAdvertisement& advertisement) {
  return std::min(std::popcount(advertisement.subscribed), kMaxPrecomputedStripeCount);
}

/// Returns advertised_value unless its difference from value is worth a message.
double select_advertised_value(double advertised_value, double value) {
  const bool is_close = std::abs(value - advertised_value) <= std::max(1.0, advertised_value / 10);
  return is_close ? advertised_value : value;
}

double compute_relative_uplink(std::uint32_t uplink, std::uint32_t mean_uplink) {
  return uplink == 0 ? 1 : std::min(1.0 * uplink / std::max(1U, mean_uplink), kMaxRelativeUplink);
}

}  // namespace

const TreeAdvertisement& PrecomputedTrees::Peer::get_advertisement(
    const PublicKey& producer_key) const {
  static const TreeAdvertisement kNoAdvertisement;
  for (const Slot& slot : received_slots) {
    if (slot.beacon.producer_key == producer_key) return slot.advertisement;
  }
  return kNoAdvertisement;
}

void PrecomputedTrees::set_context(ProducerContext context) {
  std::seed_seq seed(context.seed.begin(), context.seed.end());
  random_.seed(seed);
  own_filter_ = 0;
  while (std::popcount(own_filter_) < 3) own_filter_ |= 1U << random_() % 32;
  if (const auto& key = context.producer_key)
    own_beacons_[key->get_public_key()] = sign_tree_beacon(0, *key);
  context_ = std::move(context);
}

void PrecomputedTrees::add_link(TimePoint now, LinkId link_id) {
  peers_.emplace(link_id);
  // The selection of roots needs measured links.
  if (last_round_time_ == kDistantPast) postpone_round(now);
  if (!own_beacons_.empty() || !trees_.empty()) schedule_all_trees(now);
}

void PrecomputedTrees::remove_link(TimePoint now, LinkId link_id) {
  peers_.erase(link_id);
  if (!trees_.empty()) schedule_all_trees(now);
}

void PrecomputedTrees::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  const TreeMessage parsed = parse_tree_message(message);
  Peer& peer = peers_.at(link_id);
  const std::tuple uplinks{parsed.uplink_kilobytes_per_second,
                           parsed.mean_uplink_kilobytes_per_second};
  if (std::tie(peer.uplink, peer.mean_uplink) != uplinks) schedule_likely_trees(now);
  std::tie(peer.uplink, peer.mean_uplink) = uplinks;
  for (const TreeUpdate& update : parsed.updates) {
    if (update.slot >= peer.received_slots.size()) peer.received_slots.resize(update.slot + 1);
    Slot& slot = peer.received_slots[update.slot];
    const PublicKey previous_key = slot.beacon.producer_key;
    if (update.beacon) {
      if (!offer_beacon(now, *update.beacon)) {
        throw InputError("beacon of producer_key=" + to_hex(update.beacon->producer_key) +
                         " has an invalid signature");
      }
      slot.beacon = *update.beacon;
    }
    update.apply_changes(slot.advertisement);
    for (Tree& tree : trees_) {
      const PublicKey& key = tree.beacon.producer_key;
      tree.needs_update |= key == slot.beacon.producer_key || key == previous_key;
    }
  }
  schedule_round(now);
}

void PrecomputedTrees::signal_turn(TimePoint now, const PublicKey& producer_key,
                                   std::uint64_t height) {
  if (has_signing_key(producer_key))
    add_own_beacon(now, sign_tree_beacon(height, *context_->producer_key));
}

void PrecomputedTrees::handle_own_stream(TimePoint now, const PublicKey& producer_key,
                                         std::uint64_t height) {
  if (!has_signing_key(producer_key) || height <= own_turn_height_) return;
  if (is_recent_turn(std::exchange(own_turn_height_, height), height) ||
      trees_.size() < kMaxTreeCount || find_tree(producer_key) != nullptr) {
    signal_turn(now, producer_key, height);
  }
}

void PrecomputedTrees::give_notice(TimePoint now, const TurnNotice& notice) {
  // A beacon without a stream key also crosses links of wire version 2.
  if (has_signing_key(notice.producer_key))
    return signal_turn(now, notice.producer_key, notice.height);
  add_own_beacon(now, {notice.height, notice.producer_key, notice.signature, notice.stream_key});
}

void PrecomputedTrees::add_own_beacon(TimePoint now, const TreeBeacon& beacon) {
  const auto [entry, is_new] = own_beacons_.try_emplace(beacon.producer_key, beacon);
  if (!is_new && beacon.height <= entry->second.height) return;
  entry->second = beacon;
  // After a restart, the node may have taken its earlier notice for that of another node.
  for (Tree& tree : trees_) {
    if (is_new && tree.beacon.producer_key == beacon.producer_key)
      tree = {tree.beacon, now + kMinTreeAge};
  }
  // A notice that has lost its tree is obsolete.
  std::erase_if(own_beacons_, [&](const auto& other) {
    return other.second.stream_key && other.second.height <= context_->get_tip_height() &&
           find_tree(other.first) == nullptr;
  });
  schedule_round(now);
}

void PrecomputedTrees::handle_stream_start(TimePoint now, std::uint64_t height) {
  if (std::exchange(stream_height_, height) != height)
    is_chain_dense_ = now < std::exchange(stream_start_time_, now) + kStreamDuration;
  if (!is_chain_dense_) postpone_round(now);
}

void PrecomputedTrees::postpone_round(TimePoint now) {
  // An idle period is no overdue round.
  if (round_deadline_ == kNoDeadline || last_round_time_ == kDistantPast) last_round_time_ = now;
  earliest_round_time_ = std::max(
      earliest_round_time_, std::min(now, last_round_time_ + kStreamDuration) + kStreamDuration);
  round_deadline_ = std::max(round_deadline_, earliest_round_time_);
}

void PrecomputedTrees::refresh_trees(TimePoint now) {
  peers_.visit_entries([&](LinkId, Peer& peer) {
    for (Slot& slot : peer.received_slots) {
      if (!offer_beacon(now, slot.beacon)) slot.beacon = {};
    }
  });
  schedule_likely_trees(now);
}

bool PrecomputedTrees::has_signing_key(const PublicKey& producer_key) const {
  return context_ && context_->producer_key &&
         context_->producer_key->get_public_key() == producer_key;
}

bool PrecomputedTrees::verify_beacon(const TreeBeacon& beacon) const {
  if (!beacon.stream_key) return verify_tree_beacon(beacon);
  return context_->verify_notice(
      {beacon.height, beacon.producer_key, *beacon.stream_key, beacon.signature});
}

bool PrecomputedTrees::can_carry_tree(LinkId link_id, const Tree& tree) const {
  return !tree.beacon.stream_key ||
         transport_.get_link_statistics(link_id).wire_version >= kMinNoticeWireVersion;
}

const PrecomputedTrees::Tree* PrecomputedTrees::find_tree(const PublicKey& producer_key) const {
  for (const Tree& tree : trees_) {
    if (tree.beacon.producer_key == producer_key) return &tree;
  }
  return nullptr;
}

bool PrecomputedTrees::offer_beacon(TimePoint now, const TreeBeacon& beacon) {
  if (!context_) return true;
  const Tree* known_tree = find_tree(beacon.producer_key);
  const Tree* replaced_tree = known_tree;
  if (known_tree == nullptr && trees_.size() == kMaxTreeCount) {
    replaced_tree = &*std::ranges::min_element(
        trees_, {}, [](const Tree& tree) { return tree.beacon.get_priority(); });
  }
  if (replaced_tree != nullptr && beacon.get_priority() <= replaced_tree->beacon.get_priority())
    return true;
  const std::uint64_t tip_height = context_->get_tip_height();
  if (beacon.height > tip_height + kMaxBeaconLead ||
      !context_->is_producer(beacon.producer_key, std::max(beacon.height, tip_height + 1))) {
    return true;
  }
  if (!verify_beacon(beacon)) return false;
  Tree& tree =
      replaced_tree != nullptr ? trees_[replaced_tree - trees_.data()] : trees_.emplace_back();
  // Another node publishes for that producer now.
  const bool has_new_source = std::erase_if(own_beacons_, [&](const auto& own) {
    return own.first == beacon.producer_key && own.second.stream_key &&
           own.second.height < beacon.height;
  });
  if (known_tree == nullptr || has_new_source) tree = {.ready_time = now + kMinTreeAge};
  tree.has_frequent_turns = is_recent_turn(tree.beacon.height, beacon.height);
  tree.needs_update = true;
  tree.beacon = beacon;
  return true;
}

void PrecomputedTrees::schedule_round(TimePoint now) {
  round_deadline_ = std::min(round_deadline_, std::max(now, earliest_round_time_));
}

void PrecomputedTrees::schedule_all_trees(TimePoint now) {
  for (Tree& tree : trees_) tree.needs_update = true;
  schedule_round(now);
}

void PrecomputedTrees::schedule_likely_trees(TimePoint now) {
  for (Tree& tree : trees_) {
    const std::uint64_t tip_height = context_->get_tip_height();
    tree.needs_update |=
        trees_.size() < kMaxTreeCount || tree.beacon.height > tip_height ||
        (tree.has_frequent_turns && is_recent_turn(tree.beacon.height, tip_height));
  }
  schedule_round(now);
}

void PrecomputedTrees::handle_timeout(TimePoint now) {
  if (now >= round_deadline_ && transport_.get_host_load().is_overloaded(now)) postpone_round(now);
  if (now < round_deadline_) return;
  for (const auto& [producer_key, beacon] : own_beacons_) offer_beacon(now, beacon);
  update_uplinks();
  for (Tree& tree : trees_) {
    if (tree.needs_update) update_tree(now, tree);
  }
  double sent_bytes = 0;
  bool has_blocked_peer = false;
  if (!trees_.empty()) {
    peers_.visit_entries([&](LinkId link_id, Peer& peer) {
      // Changes accumulate here, so a peer that does not read cannot make its channel grow.
      const bool is_blocked = transport_.get_unsent_bytes(link_id, Channel::kControl) > 0;
      has_blocked_peer |= is_blocked;
      if (!is_blocked) sent_bytes += send_changes(link_id, peer);
    });
  }

  const double sustained_rate =
      kTreeUplinkShare * std::min(transport_.get_uplink_rate(), kTreeReferenceUplinkRate);
  budget_.take_tokens(now, from_seconds(sent_bytes / sustained_rate));
  earliest_round_time_ =
      now + std::max(kTreeRoundInterval, budget_.get_debt(now) - kTreeBudgetPeriod);
  last_round_time_ = now;
  round_deadline_ = kNoDeadline;
  if (has_blocked_peer || std::ranges::any_of(trees_, &Tree::needs_update)) schedule_round(now);
}

void PrecomputedTrees::update_uplinks() {
  uplink_ = select_advertised_value(uplink_, to_kilobytes_per_second(transport_.get_uplink_rate()));
  std::vector<double> uplinks{static_cast<double>(uplink_)};
  peers_.visit_entries([&](LinkId, const Peer& peer) {
    if (peer.uplink > 0) uplinks.push_back(peer.uplink);
  });
  const double max_uplink = kMaxRelativeUplink * find_median(uplinks);
  for (double& uplink : uplinks) uplink = std::min(uplink, max_uplink);
  mean_uplink_ = select_advertised_value(
      mean_uplink_, std::reduce(uplinks.begin(), uplinks.end()) / uplinks.size());
}

void PrecomputedTrees::update_tree(TimePoint now, Tree& tree) {
  const bool is_own_tree = is_own_key(tree.beacon.producer_key);
  std::vector<TreeNeighbor> neighbors;
  tree.revision = ++last_revision_;
  tree.subscription_count = 0;
  peers_.visit_entries([&](LinkId link_id, const Peer& peer) {
    if (!can_carry_tree(link_id, tree)) return;
    const TreeAdvertisement& advertisement = peer.get_advertisement(tree.beacon.producer_key);
    tree.subscription_count += count_subscriptions(advertisement);
    neighbors.push_back(
        {link_id, to_milliseconds(transport_.get_link_statistics(link_id).min_rtt) / 2,
         compute_relative_uplink(peer.uplink, is_own_tree ? mean_uplink_ : peer.mean_uplink),
         peer_history_.get_failure_score(link_id), &advertisement});
  });
  if (is_own_tree) {
    const int changed_count = tree.router.select_roots(neighbors);
    if (now >= tree.ready_time) tree.ready_time = now + changed_count * kMinTreeAge / 2;
  }
  tree.needs_update = !is_own_tree && tree.router.select_parents(neighbors, own_filter_, random_);
}

std::size_t PrecomputedTrees::send_changes(LinkId link_id, Peer& peer) {
  TreeMessage message{uplink_, mean_uplink_};
  peer.sent_slots.resize(trees_.size());
  for (std::size_t slot = 0; slot < trees_.size(); ++slot) {
    const Tree& tree = trees_[slot];
    Slot& sent = peer.sent_slots[slot];
    if (std::exchange(sent.revision, tree.revision) == tree.revision) continue;
    const PublicKey& key = tree.beacon.producer_key;
    const StripeMask selected = tree.router.get_selected_stripes(link_id);
    TreeUpdate update{.slot = slot, .advertisement = {.paths = tree.router.get_paths()}};
    TreeAdvertisement& advertisement = update.advertisement;
    int subscription_count = 0;
    const bool can_carry = can_carry_tree(link_id, tree);
    if (!can_carry) {
      // Withdraws the slot's earlier tree.
      advertisement = {};
    } else if (is_own_key(key)) {
      visit_stripes(~selected, [&](std::uint32_t stripe) { advertisement.paths[stripe] = {}; });
    } else {
      advertisement.subscribed = selected;
      subscription_count =
          tree.subscription_count - count_subscriptions(peer.get_advertisement(key));
    }
    if (can_carry && sent.beacon.get_priority() != tree.beacon.get_priority())
      update.beacon = tree.beacon;
    advertisement.subscription_count =
        select_advertised_value(sent.advertisement.subscription_count, subscription_count);
    if (!update.beacon && advertisement == sent.advertisement) continue;
    advertisement.subscription_count = subscription_count;
    update.changed = find_stripes([&](std::uint32_t stripe) {
      return advertisement.paths[stripe] != sent.advertisement.paths[stripe];
    });
    sent = {update.beacon.value_or(sent.beacon), advertisement, tree.revision};
    message.updates.push_back(update);
  }
  if (message.updates.empty() && peer.sent_uplink == uplink_ &&
      peer.sent_mean_uplink == mean_uplink_)
    return 0;
  peer.sent_uplink = uplink_;
  peer.sent_mean_uplink = mean_uplink_;
  Bytes bytes = serialize_tree_message(message);
  const std::size_t byte_count = bytes.size() + kTreeMessageOverheadBytes;
  transport_.send_message(link_id, Channel::kControl, share_bytes(std::move(bytes)));
  return byte_count;
}

bool PrecomputedTrees::has_own_trees(TimePoint now, const PublicKey& producer_key) const {
  const Tree* tree = find_tree(producer_key);
  return is_own_key(producer_key) && tree != nullptr && now >= tree->ready_time;
}

PrecomputedLink PrecomputedTrees::get_link_without_trees(LinkId link_id) const {
  return {.relative_uplink = compute_relative_uplink(peers_.at(link_id).uplink, mean_uplink_)};
}

PrecomputedLink PrecomputedTrees::get_link(const PublicKey& producer_key, LinkId link_id) const {
  const Tree* tree = find_tree(producer_key);
  if (tree == nullptr || !can_carry_tree(link_id, *tree)) return {};
  const TreeAdvertisement& advertisement = peers_.at(link_id).get_advertisement(producer_key);
  const StripeMask selected = tree->router.get_selected_stripes(link_id);
  if (is_own_key(producer_key)) return {.child_stripes = selected};
  const StripeMask peer_routed = find_stripes(
      [&](std::uint32_t stripe) { return advertisement.paths[stripe].is_reachable(); });
  return {selected, advertisement.subscribed, peer_routed, tree->router.get_paths()};
}

}  // namespace blockrelay
