#include "peers/address_book.h"

#include <algorithm>
#include <utility>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "peers/peer_message.h"

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

constexpr std::uint8_t kAddressBookVersion = 1;
/// Sixteen subnets can supply a quarter of the book and occupy an eighth. Lower limits would give a
/// new node too few addresses, and would hide dense groups.
constexpr std::ptrdiff_t kMaxEntriesPerSource = 16;
constexpr std::ptrdiff_t kMaxEntriesPerGroup = 8;
/// A group is dense above this multiple of the median entry count. A lower value would include
/// more groups of independent nodes; a higher one would need more addresses to detect a party.
constexpr std::size_t kDenseGroupFactor = 2;
/// Replaces both limits for a source's own group during a shortage of groups. With 8 entries, the
/// nodes of one subnet would know only their neighbours, and form separate clusters.
constexpr std::ptrdiff_t kMaxEntriesDuringShortage = 64;
constexpr Duration kInitialDialBackoff = 10s;
/// Bounds the time for which a node that lacks peers ignores a healed partition.
constexpr Duration kMaxDialBackoff = 5min;
/// An address that has worked is kept for about 3 hours of failures.
constexpr unsigned kMaxVerifiedFailureCount = 40;
/// This many such addresses survive any number of failures, since a partition can outlast those.
/// Trades the chance that one of them is still in use against dials to stopped nodes.
constexpr std::ptrdiff_t kMinVerifiedEntryCount = 24;
constexpr unsigned kMaxUnverifiedFailureCount = 2;
constexpr AddressBook::Origin kSavedOriginOrder[] = {AddressBook::Origin::kOutboundLink,
                                                     AddressBook::Origin::kInboundLink,
                                                     AddressBook::Origin::kReported};

}  // namespace

void AddressBook::add_address(const AddressRecord& record, Origin origin,
                              std::uint64_t source_group) {
  add_entry({.record = record,
             .origin = origin,
             .audience = origin == Origin::kReported ? Audience::kNobody : Audience::kPeers,
             .source_group = source_group});
}

void AddressBook::add_entry(const Entry& new_entry) {
  if (Entry* const entry = find_entry(new_entry.record.node_id)) {
    // Only a node itself may replace its address, which is how a move becomes known.
    if (new_entry.origin == Origin::kReported) return;
    if (new_entry.record == entry->record) {
      has_changed_ |= new_entry.origin > entry->origin;
      if (new_entry.is_confirmed) confirm_group(new_entry.record);
      const bool is_confirmed = entry->is_confirmed;
      if (new_entry.origin >= entry->origin) *entry = new_entry;
      entry->is_confirmed = is_confirmed;
      entry->audience = new_entry.audience;
      entry->audience_end_time = kNoDeadline;
      return;
    }
    remove_address(new_entry.record.node_id);
  }
  const auto has_same_source = [&](const Entry& entry) {
    return entry.source_group == new_entry.source_group;
  };
  const auto has_same_group = [&](const Entry& entry) { return entry.group == new_entry.group; };
  const bool is_extended = has_group_shortage_ && new_entry.group == new_entry.source_group;
  const bool is_source_full = std::ranges::count_if(entries_, has_same_source) >=
                              (is_extended ? kMaxEntriesDuringShortage : kMaxEntriesPerSource);
  const bool is_group_full = std::ranges::count_if(entries_, has_same_group) >=
                             (is_extended ? kMaxEntriesDuringShortage : kMaxEntriesPerGroup);
  if (!is_source_full && !is_group_full && entries_.size() < kMaxEntryCount) {
    entries_.push_back(new_entry);
  } else {
    const Origin max_origin = is_group_full
                                  ? std::max(new_entry.origin, get_median_origin(new_entry.group))
                                  : new_entry.origin;
    const auto evicted_entries = sample_entries(1, &Entry::group, [&](const Entry& entry) {
      return (!is_source_full || has_same_source(entry)) &&
             (!is_group_full || has_same_group(entry)) && entry.origin <= max_origin;
    });
    if (evicted_entries.empty()) return;
    *evicted_entries.front() = new_entry;
  }
  has_changed_ = true;
  dense_groups_.reset();
}

AddressBook::Origin AddressBook::get_median_origin(std::uint64_t group) const {
  std::vector<Origin> origins;
  for (const Entry& entry : entries_) {
    if (entry.group == group) origins.push_back(entry.origin);
  }
  return select_lower_median(origins);
}

void AddressBook::record_dial_success(const AddressRecord& record) {
  const Entry* const entry = find_entry(record.node_id);
  if (entry == nullptr || entry->record != record) return;
  add_entry({.record = record, .origin = Origin::kOutboundLink, .source_group = entry->group});
}

void AddressBook::confirm_group(const AddressRecord& observed_address) {
  Entry* const entry = find_entry(observed_address.node_id);
  if (entry && entry->group == get_network_group(observed_address) &&
      !std::exchange(entry->is_confirmed, true)) {
    dense_groups_.reset();
  }
}

bool AddressBook::is_confirmed(const NodeId& node_id) {
  const Entry* const entry = find_entry(node_id);
  return entry && entry->is_confirmed;
}

void AddressBook::set_audience(const NodeId& node_id, Audience audience, TimePoint end_time) {
  if (Entry* const entry = find_entry(node_id)) {
    entry->audience = audience;
    entry->audience_end_time = end_time;
  }
}

void AddressBook::expire_audiences(TimePoint now) {
  for (Entry& entry : entries_) {
    if (entry.audience_end_time <= now && entry.origin != Origin::kOutboundLink)
      entry.audience = Audience::kNobody;
  }
}

void AddressBook::mark_unreachable(const NodeId& node_id) {
  if (Entry* const entry = find_entry(node_id)) {
    has_changed_ = true;
    entry->origin = Origin::kReported;
    entry->audience = Audience::kNobody;
    entry->next_dial_time = kNoDeadline;
  }
}

void AddressBook::remove_address(const NodeId& node_id) {
  dense_groups_.reset();
  has_changed_ |= std::erase_if(entries_, [&](const Entry& entry) {
                    return entry.record.node_id == node_id;
                  }) > 0;
}

void AddressBook::defer_dial(const NodeId& node_id, TimePoint next_dial_time) {
  if (Entry* const entry = find_entry(node_id)) {
    entry->next_dial_time = std::max(entry->next_dial_time, next_dial_time);
  }
}

void AddressBook::record_dial_failure(TimePoint now, const NodeId& node_id) {
  Entry* const entry = find_entry(node_id);
  if (entry == nullptr) return;
  const int exponent = std::min<int>(entry->failure_count, 16);  // Prevents an overflow.
  defer_dial(node_id, now + std::min(kInitialDialBackoff * (1 << exponent), kMaxDialBackoff));
  const bool is_verified = entry->origin == Origin::kOutboundLink;
  const unsigned max_failure_count =
      is_verified ? kMaxVerifiedFailureCount : kMaxUnverifiedFailureCount;
  if (entry->failure_count + 1U < max_failure_count) {
    ++entry->failure_count;
  } else if (!is_verified || std::ranges::count(entries_, Origin::kOutboundLink, &Entry::origin) >
                                 kMinVerifiedEntryCount) {
    remove_address(node_id);
  }
}

std::optional<AddressRecord> AddressBook::choose_address(TimePoint now, const Filter& filter,
                                                         Weighting weighting) {
  const auto group_member = weighting == Weighting::kByGroup ? &Entry::group : &Entry::source_group;
  const auto chosen_entries = sample_entries(1, group_member, [&](const Entry& entry) {
    return entry.next_dial_time <= now && filter(entry.record);
  });
  if (chosen_entries.empty()) return std::nullopt;
  return chosen_entries.front()->record;
}

std::vector<AddressRecord> AddressBook::sample_addresses(const AddressRecord& recipient,
                                                         Audience audience) {
  const auto is_shareable = [&](const Entry& entry) {
    return entry.audience >= audience && entry.failure_count == 0 &&
           entry.record.node_id != recipient.node_id &&
           is_address_permitted(entry.record, recipient.ip_address);
  };
  std::vector<AddressRecord> records;
  for (const Entry* entry : sample_entries(
           kMaxAddressesPerMessage - 1,
           has_group_shortage_ ? &Entry::node_key : &Entry::source_group, is_shareable)) {
    records.push_back(entry->record);
  }
  const auto has_same_version = [&](const AddressRecord& record) {
    return is_ipv4_address(record.ip_address) == is_ipv4_address(recipient.ip_address);
  };
  if (std::ranges::any_of(records, has_same_version)) return records;
  const auto reachable_entries = sample_entries(1, &Entry::source_group, [&](const Entry& entry) {
    return is_shareable(entry) && has_same_version(entry.record);
  });
  if (!reachable_entries.empty()) records.back() = reachable_entries.front()->record;
  return records;
}

bool AddressBook::is_dense_group(std::uint64_t group) const {
  return std::ranges::binary_search(get_dense_groups().confirmed, group);
}

bool AddressBook::may_be_dense_group(std::uint64_t group) const {
  return std::ranges::binary_search(get_dense_groups().reported, group);
}

std::size_t AddressBook::count_reachable_groups(
    const std::function<bool(std::uint64_t group)>& filter) const {
  boost::unordered_flat_set<std::uint64_t> groups(entries_.size());
  for (const Entry& entry : entries_) {
    if (entry.next_dial_time != kNoDeadline && entry.failure_count == 0 && filter(entry.group))
      groups.insert(entry.group);
  }
  return groups.size();
}

const AddressBook::DenseGroups& AddressBook::get_dense_groups() const {
  if (dense_groups_) return *dense_groups_;
  DenseGroups& groups = dense_groups_.emplace();
  if (entries_.empty()) return groups;
  struct GroupCounts {
    std::size_t confirmed = 0, reported = 0;
  };
  boost::unordered_flat_map<std::uint64_t, GroupCounts> counts_by_group(entries_.size());
  for (const Entry& entry : entries_) {
    GroupCounts& counts = counts_by_group[entry.group];
    counts.confirmed += entry.is_confirmed;
    ++counts.reported;
  }
  std::vector<std::size_t> sizes;
  for (const auto& [group, counts] : counts_by_group) sizes.push_back(counts.reported);
  const std::size_t median = select_lower_median(sizes);
  for (const auto& [group, counts] : counts_by_group) {
    if (counts.confirmed > kDenseGroupFactor * median) groups.confirmed.push_back(group);
    if (counts.reported > kDenseGroupFactor * median) groups.reported.push_back(group);
  }
  std::ranges::sort(groups.confirmed);
  std::ranges::sort(groups.reported);
  return groups;
}

std::optional<Bytes> AddressBook::serialize_changes() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  Bytes bytes{kAddressBookVersion};
  WireWriter writer(bytes);
  for (const Origin origin : kSavedOriginOrder) {
    std::vector<AddressRecord> records;
    for (const Entry& entry : entries_) {
      if (entry.origin == origin && entry.next_dial_time != kNoDeadline)
        records.push_back(entry.record);
    }
    write_address_records(writer, records);
  }
  return bytes;
}

void AddressBook::load_entries(ByteSpan serialized_book) {
  WireReader reader(serialized_book);
  check_range("address_book_version", reader.read_integer<std::uint8_t>("address_book_version"),
              kAddressBookVersion, kAddressBookVersion);
  std::vector<Entry> saved_entries;
  for (const Origin origin : kSavedOriginOrder) {
    for (const AddressRecord& record : read_address_records(reader, kMaxEntryCount)) {
      saved_entries.push_back(
          {.record = record, .origin = origin, .source_group = get_network_group(record)});
    }
  }
  reader.expect_end();
  for (const Entry& entry : saved_entries) add_entry(entry);
}

AddressBook::Entry* AddressBook::find_entry(const NodeId& node_id) {
  for (Entry& entry : entries_) {
    // The first comparison saves a call of memcmp for almost every entry.
    if (entry.record.node_id[0] == node_id[0] && entry.record.node_id == node_id) return &entry;
  }
  return nullptr;
}

std::vector<AddressBook::Entry*> AddressBook::sample_entries(std::size_t max_count,
                                                             std::uint64_t Entry::*group_member,
                                                             const EntryFilter& filter) {
  struct GroupSample {
    std::size_t candidate_index = 0, entry_count = 0;
  };
  boost::unordered_flat_map<std::uint64_t, GroupSample> groups(entries_.size());
  std::vector<Entry*> candidates;
  for (Entry& entry : entries_) {
    if (!filter(entry)) continue;
    GroupSample& group =
        groups.try_emplace(entry.*group_member, GroupSample{candidates.size()}).first->second;
    if (++group.entry_count == 1) {
      candidates.push_back(&entry);
    } else if (random_() % group.entry_count == 0) {
      candidates[group.candidate_index] = &entry;
    }
  }
  std::vector<Entry*> sample;
  std::sample(candidates.begin(), candidates.end(), std::back_inserter(sample), max_count, random_);
  std::ranges::shuffle(sample, random_);  // A recipient may keep only a part.
  return sample;
}

}  // namespace blockrelay
