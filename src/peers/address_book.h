// The bounded set of addresses from which discovery chooses.
#pragma once

#include <functional>
#include <random>
#include <vector>

#include "base/clock.h"
#include "peers/address_record.h"

namespace blockrelay {

/// Holds one address per node ID. An address that was dialled successfully is displaced only by
/// another such address. Node IDs cost nothing, so limits and random choices apply to network
/// groups: each can supply and occupy few entries, and counts once however many it has.
/// As an exception, any address of a full group may displace one in its less trusted half.
/// Rationale: the book would otherwise never learn that group's later nodes.
class AddressBook {
 public:
  static constexpr std::size_t kMaxEntryCount = 1'024;

  /// How an address is known, in ascending order of trust.
  enum class Origin : std::uint8_t { kReported, kInboundLink, kOutboundLink };

  /// Who may learn an address. Each value includes those before it.
  enum class Audience : std::uint8_t { kNobody, kRefusedNodes, kPeers };

  explicit AddressBook(std::uint64_t random_seed) : random_(random_seed) {}

  /// source_group is the network group of the peer that supplied the address. Any origin but
  /// kReported requires the node's consent, because sample_addresses then returns the address.
  void add_address(const AddressRecord& record, Origin origin, std::uint64_t source_group);
  /// Raises a known address to kOutboundLink, without making it shareable.
  void record_dial_success(const AddressRecord& record);
  /// Call when a handshake has proved that the node is in the network group of observed_address.
  void confirm_group(const AddressRecord& observed_address);
  bool is_confirmed(const NodeId& node_id);
  /// From end_time on, the audience is kNobody unless the address was dialled successfully.
  void set_audience(const NodeId& node_id, Audience audience, TimePoint end_time = kNoDeadline);
  void expire_audiences(TimePoint now);
  /// Until its node advertises it again, the address counts only for the density of its group.
  void mark_unreachable(const NodeId& node_id);
  /// While set, a group may supply more of its own addresses, and samples ignore the groups.
  void set_group_shortage(bool has_shortage) { has_group_shortage_ = has_shortage; }
  void remove_address(const NodeId& node_id);
  void defer_dial(const NodeId& node_id, TimePoint next_dial_time);
  /// Backs off exponentially up to 5 minutes, and removes the address after repeated failures,
  /// unless it is among the last that were dialled successfully.
  void record_dial_failure(TimePoint now, const NodeId& node_id);

  /// Gives one chance to each network group that contains candidates, or to each that supplied
  /// some.
  enum class Weighting : std::uint8_t { kByGroup, kBySource };
  using Filter = std::function<bool(const AddressRecord&)>;
  /// Returns a random address that passes the filter and is not deferred.
  std::optional<AddressRecord> choose_address(TimePoint now, const Filter& filter,
                                              Weighting weighting = Weighting::kByGroup);
  /// Returns random addresses of nodes with which this node has had a link. A message has room for
  /// one more. At least one has the IP version of recipient, if the book has any such address.
  std::vector<AddressRecord> sample_addresses(const AddressRecord& recipient,
                                              Audience audience = Audience::kPeers);
  /// Returns true if the group has far more node IDs than the median group, as the subnets of one
  /// party with many identities do. Only confirmed IDs count. Rationale: anybody can report others.
  bool is_dense_group(std::uint64_t group) const;
  /// Returns true if the group would be dense once all its IDs were confirmed.
  bool may_be_dense_group(std::uint64_t group) const;
  /// Counts the groups that pass filter and have an address that is not known to be unreachable.
  std::size_t count_reachable_groups(const std::function<bool(std::uint64_t group)>& filter) const;
  std::size_t get_entry_count() const { return entries_.size(); }
  bool is_empty() const { return entries_.empty(); }

  /// Returns the serialized book if it has changed since the last call.
  std::optional<Bytes> serialize_changes();
  /// Adds saved entries, none of them shareable. Throws InputError, and changes nothing, if they
  /// are malformed.
  void load_entries(ByteSpan serialized_book);

 private:
  struct Entry {
    AddressRecord record;
    Origin origin = Origin::kReported;
    std::uint8_t failure_count = 0;
    Audience audience = Audience::kNobody;
    bool is_confirmed = origin == Origin::kOutboundLink;
    std::uint64_t source_group = 0;
    std::uint64_t group = get_network_group(record);
    /// Makes each entry a group of its own.
    std::uint64_t node_key = WireReader(record.node_id).read_integer<std::uint64_t>("node_id");
    TimePoint next_dial_time = kDistantPast;
    TimePoint audience_end_time = kNoDeadline;
  };

  /// Both are sorted.
  struct DenseGroups {
    std::vector<std::uint64_t> confirmed, reported;
  };

  using EntryFilter = std::function<bool(const Entry&)>;

  const DenseGroups& get_dense_groups() const;
  void add_entry(const Entry& new_entry);
  /// Requires an entry in group.
  Origin get_median_origin(std::uint64_t group) const;
  Entry* find_entry(const NodeId& node_id);
  /// Chooses up to max_count values of group_member uniformly, and a random entry for each.
  std::vector<Entry*> sample_entries(std::size_t max_count, std::uint64_t Entry::*group_member,
                                     const EntryFilter& filter);

  std::vector<Entry> entries_;
  /// Computed on demand after each change of entries_.
  mutable std::optional<DenseGroups> dense_groups_;
  std::mt19937_64 random_;
  bool has_changed_ = false;
  bool has_group_shortage_ = false;
};

}  // namespace blockrelay
