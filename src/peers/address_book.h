// The bounded set of addresses from which discovery chooses.
#pragma once

#include <functional>
#include <random>

#include "base/clock.h"
#include "peers/address_record.h"

namespace blockrelay {

/// Holds one address per node ID. An address that was dialled successfully is displaced only by
/// another such address, and one network group supplies only a small share of the others.
class AddressBook {
 public:
  static constexpr std::size_t kMaxEntryCount = 1'024;

  /// How an address is known, in ascending order of trust.
  enum class Evidence : std::uint8_t { kReported, kInboundLink, kOutboundLink };

  explicit AddressBook(std::uint64_t random_seed) : random_(random_seed) {}

  /// source_group is the network group of the peer that supplied the address.
  void add_address(const AddressRecord& record, Evidence evidence, std::uint64_t source_group);
  void remove_address(const NodeId& node_id);
  void defer_dial(const NodeId& node_id, TimePoint next_dial_time);
  /// Backs off exponentially, and removes the address after repeated failures.
  void record_dial_failure(TimePoint now, const NodeId& node_id);

  using Filter = std::function<bool(const AddressRecord&)>;
  /// Returns a random address that passes the filter and is not deferred.
  std::optional<AddressRecord> choose_address(TimePoint now, const Filter& filter);
  /// Returns a message's worth of random addresses of nodes with which this node has had a link.
  std::vector<AddressRecord> sample_addresses(const AddressRecord& recipient);
  bool is_empty() const { return entries_.empty(); }

  /// Returns the serialized book if it has changed since the last call.
  std::optional<Bytes> serialize_changes();
  /// Adds saved entries. Throws InputError, and changes nothing, if they are malformed.
  void load_entries(ByteSpan serialized_book);

 private:
  struct Entry {
    AddressRecord record;
    Evidence evidence = Evidence::kReported;
    std::uint8_t failure_count = 0;
    std::uint64_t source_group = 0;
    TimePoint next_dial_time = kDistantPast;
  };

  Entry* find_entry(const NodeId& node_id);
  std::vector<Entry*> sample_entries(std::size_t max_count,
                                     const std::function<bool(const Entry&)>& filter);

  std::vector<Entry> entries_;
  std::mt19937_64 random_;
  bool has_changed_ = false;
};

}  // namespace blockrelay
