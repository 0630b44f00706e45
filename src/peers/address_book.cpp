#include "peers/address_book.h"

#include <algorithm>
#include <utility>

#include "peers/peer_message.h"

namespace blockrelay {
namespace {

constexpr std::uint8_t kAddressBookVersion = 1;
constexpr std::ptrdiff_t kMaxEntriesPerSource = AddressBook::kMaxEntryCount / 16;
constexpr Duration kInitialDialBackoff = 10s;
/// An address that has worked is kept for about 3 hours of failures.
constexpr unsigned kMaxVerifiedFailureCount = 11;
constexpr unsigned kMaxUnverifiedFailureCount = 2;
constexpr AddressBook::Evidence kSavedEvidenceOrder[] = {AddressBook::Evidence::kOutboundLink,
                                                         AddressBook::Evidence::kInboundLink,
                                                         AddressBook::Evidence::kReported};

}  // namespace

void AddressBook::add_address(const AddressRecord& record, Evidence evidence,
                              std::uint64_t source_group) {
  const Entry new_entry{.record = record, .evidence = evidence, .source_group = source_group};
  if (Entry* const entry = find_entry(record.node_id)) {
    // A node may replace its own address, which is how a move becomes known.
    if (evidence == Evidence::kReported ||
        (record == entry->record && evidence < entry->evidence)) {
      return;
    }
    has_changed_ |= record != entry->record || evidence != entry->evidence;
    *entry = new_entry;
    return;
  }
  const auto source_count =
      std::count_if(entries_.begin(), entries_.end(),
                    [&](const Entry& entry) { return entry.source_group == source_group; });
  if (source_count >= kMaxEntriesPerSource) return;
  if (entries_.size() < kMaxEntryCount) {
    entries_.push_back(new_entry);
  } else {
    const auto evicted_entries = sample_entries(1, [&](const Entry& entry) {
      return entry.evidence != Evidence::kOutboundLink || evidence == Evidence::kOutboundLink;
    });
    if (evicted_entries.empty()) return;
    *evicted_entries.front() = new_entry;
  }
  has_changed_ = true;
}

void AddressBook::remove_address(const NodeId& node_id) {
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
  defer_dial(node_id, now + kInitialDialBackoff * (1 << entry->failure_count));
  const bool is_verified = entry->evidence == Evidence::kOutboundLink;
  if (++entry->failure_count >=
      (is_verified ? kMaxVerifiedFailureCount : kMaxUnverifiedFailureCount)) {
    remove_address(node_id);
  }
}

std::optional<AddressRecord> AddressBook::choose_address(TimePoint now, const Filter& filter) {
  const auto chosen_entries = sample_entries(
      1, [&](const Entry& entry) { return entry.next_dial_time <= now && filter(entry.record); });
  if (chosen_entries.empty()) return std::nullopt;
  return chosen_entries.front()->record;
}

std::vector<AddressRecord> AddressBook::sample_addresses(const AddressRecord& recipient) {
  const auto is_shareable = [&](const Entry& entry) {
    return entry.evidence != Evidence::kReported && entry.failure_count == 0 &&
           entry.record.node_id != recipient.node_id &&
           is_address_permitted(entry.record, recipient.ip_address);
  };
  std::vector<AddressRecord> records;
  for (const Entry* entry : sample_entries(kMaxAddressesPerMessage, is_shareable)) {
    records.push_back(entry->record);
  }
  return records;
}

std::optional<Bytes> AddressBook::serialize_changes() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  Bytes bytes{kAddressBookVersion};
  WireWriter writer(bytes);
  for (const Evidence evidence : kSavedEvidenceOrder) {
    std::vector<AddressRecord> records;
    for (const Entry& entry : entries_) {
      if (entry.evidence == evidence) records.push_back(entry.record);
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
  for (const Evidence evidence : kSavedEvidenceOrder) {
    for (const AddressRecord& record : read_address_records(reader, kMaxEntryCount)) {
      saved_entries.push_back({record, evidence});
    }
  }
  reader.expect_end();
  for (const Entry& entry : saved_entries) {
    add_address(entry.record, entry.evidence, get_network_group(entry.record));
  }
}

AddressBook::Entry* AddressBook::find_entry(const NodeId& node_id) {
  for (Entry& entry : entries_) {
    if (entry.record.node_id == node_id) return &entry;
  }
  return nullptr;
}

std::vector<AddressBook::Entry*> AddressBook::sample_entries(
    std::size_t max_count, const std::function<bool(const Entry&)>& filter) {
  std::vector<Entry*> candidates;
  for (Entry& entry : entries_) {
    if (filter(entry)) candidates.push_back(&entry);
  }
  std::vector<Entry*> sample;
  std::sample(candidates.begin(), candidates.end(), std::back_inserter(sample), max_count, random_);
  return sample;
}

}  // namespace blockrelay
