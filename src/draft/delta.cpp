#include "draft/delta.h"

#include <algorithm>
#include <bit>
#include <bitset>
#include <numeric>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "compact/short_id.h"
#include "draft/part_selection.h"

namespace blockrelay {
namespace {

/// The drafts must supply at least the block's bytes divided by this. A larger value also uses
/// smaller drafts, for less gain at the same risk that a node lacks a part and must fetch.
constexpr std::size_t kMinDraftShareDivisor = 4;

/// The delta of a list that could be streamed in segments may have its bytes divided by this. Both
/// took equally long at a divisor of about 2.4 (journal/drafts.md).
constexpr std::size_t kMaxRemainderShareDivisor = 3;

/// Exceeds a header with the largest extra, kMaxDraftCount prefixes and all length prefixes.
constexpr std::size_t kMaxDescriptorBytes = 2 << 10;

constexpr std::uint32_t kNotInDraft = UINT32_MAX;

/// Finds the indexes of transaction IDs in a sequence, by linear probing. It compares salted hashes
/// of 39 bits beyond those that select the slot, so that a search touches one cache line. A false
/// match, at most once in 200,000 blocks of the largest size, only makes the receivers fetch.
class SequenceIndex {
 public:
  /// The authors of the transactions must not know salt. Of equal transactions, one that is not in
  /// transit is found.
  SequenceIndex(const TransactionSequence& sequence, const PartTraffic& traffic, const Hash& salt)
      : slots_(std::bit_ceil(2 * sequence.get_transaction_count() + 2)),
        slot_shift_(std::countl_zero(slots_.size() - 1)),
        multipliers_(std::bit_cast<IdWords>(salt)) {
    std::uint64_t count = 0;
    for (const BodyPtr& body : sequence.get_bodies()) {
      const bool has_arrived = !traffic.pending_bytes.contains(body.get());
      visit_slots(body->transaction_ids, [&](std::uint64_t& slot, std::uint64_t tag) {
        ++count;
        if (has_arrived || slot == 0) slot = tag | count;
      });
    }
  }

  /// Returns an index or kNotInDraft for each ID.
  std::vector<std::uint32_t> find_indexes(std::span<const Hash> ids) {
    std::vector<std::uint32_t> indexes;
    indexes.reserve(ids.size());
    visit_slots(ids, [&](std::uint64_t slot, std::uint64_t) {
      indexes.push_back(static_cast<std::uint32_t>(slot & kIndexMask) - 1);
    });
    return indexes;
  }

 private:
  using IdWords = std::array<std::uint64_t, 4>;

  static constexpr std::uint64_t kIndexMask = 2 * kMaxDraftCount * kMaxTransactionCount - 1;
  /// Enough slots are prefetched together to hide the latency of memory.
  static constexpr std::size_t kPrefetchCount = 32;

  /// Calls visitor with the tag of each ID, and the slot that has the tag or else is free for it.
  void visit_slots(std::span<const Hash> ids, const auto& visitor) {
    std::array<std::uint64_t, kPrefetchCount> hashes;
    while (!ids.empty()) {
      const std::size_t count = std::min(ids.size(), hashes.size());
      for (std::size_t index = 0; index < count; ++index) {
        const auto words = std::bit_cast<IdWords>(ids[index]);
        hashes[index] =
            std::inner_product(words.begin(), words.end(), multipliers_.begin(), std::uint64_t{0});
        __builtin_prefetch(&slots_[hashes[index] >> slot_shift_]);
      }
      for (const std::uint64_t hash : std::span(hashes).first(count)) {
        const std::uint64_t tag = std::rotr(hash, slot_shift_) & ~kIndexMask;
        std::size_t slot = hash >> slot_shift_;
        while (slots_[slot] != 0 && (slots_[slot] & ~kIndexMask) != tag) {
          slot = (slot + 1) & (slots_.size() - 1);
        }
        visitor(slots_[slot], tag);
      }
      ids = ids.subspan(count);
    }
  }

  /// A tag and an index plus 1, or 0.
  RecycledVector<std::uint64_t> slots_;
  int slot_shift_;
  IdWords multipliers_;
};

/// draft_indexes has the index in drafts, or kNotInDraft, of each transaction of a block. It is
/// absent if the block has all of drafts.
std::vector<PartUse> list_part_uses(std::span<const DraftPrefix> prefixes,
                                    const TransactionSequence& drafts, const PartTraffic& traffic,
                                    std::optional<std::span<const std::uint32_t>> draft_indexes) {
  Bytes is_used;
  if (draft_indexes) {
    is_used.resize(drafts.get_transaction_count());
    for (const std::uint32_t index : *draft_indexes) {
      if (index != kNotInDraft) is_used[index] = 1;
    }
  }
  std::vector<PartUse> parts;
  for (std::size_t prefix_index = 0, first_index = 0; prefix_index < prefixes.size();
       ++prefix_index) {
    for (const std::size_t end = first_index + prefixes[prefix_index].transaction_count;
         first_index < end;) {
      const BlockBody& body = *drafts.get_bodies().at(parts.size());
      PartUse& part =
          parts.emplace_back(PartUse{prefix_index, body.get_list().size(), body.get_list().size()});
      if (traffic.pending_bytes.contains(&body))
        part.pending_bytes = traffic.pending_bytes.at(&body);
      for (std::size_t index = 0; draft_indexes && index < body.get_transaction_count(); ++index) {
        if (is_used[first_index + index] == 0)
          part.used_bytes -= body.offsets[index + 1] - body.offsets[index];
      }
      first_index += body.get_transaction_count();
    }
  }
  return parts;
}

/// Returns prefixes with only the selected parts, so some may be empty.
std::vector<DraftPrefix> shorten_prefixes(std::vector<DraftPrefix> prefixes,
                                          const TransactionSequence& drafts,
                                          const PartTraffic& traffic,
                                          std::span<const PartUse> parts) {
  auto other_parts = traffic.pending_bytes;
  for (const BodyPtr& body : drafts.get_bodies()) other_parts.erase(body.get());
  std::vector<std::size_t> other_bytes(other_parts.size());
  std::ranges::transform(other_parts, other_bytes.begin(),
                         [](const auto& entry) { return entry.second; });
  const std::vector<bool> is_selected =
      select_parts(parts, std::move(other_bytes), traffic.other_producer_count);
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (is_selected[index]) continue;
    prefixes[parts[index].prefix_index].transaction_count -=
        drafts.get_bodies()[index]->get_transaction_count();
  }
  return prefixes;
}

/// Converts an index in the concatenation of prefixes to one in that of shortened, or kNotInDraft.
std::uint32_t shift_draft_index(std::size_t index, std::span<const DraftPrefix> prefixes,
                                std::span<const DraftPrefix> shortened) {
  for (std::size_t prefix_index = 0, first_index = 0; prefix_index < prefixes.size();
       ++prefix_index) {
    if (index < shortened[prefix_index].transaction_count) return first_index + index;
    if (index < prefixes[prefix_index].transaction_count) break;
    index -= prefixes[prefix_index].transaction_count;
    first_index += shortened[prefix_index].transaction_count;
  }
  return kNotInDraft;
}

/// A word is an index and one flag bit, or a count.
unsigned get_run_word_bits(std::size_t source_count) { return std::bit_width(source_count) + 1; }

std::vector<std::uint64_t> encode_run_words(std::span<const TransactionRun> runs) {
  std::vector<std::uint64_t> words;
  for (const TransactionRun& run : runs) {
    words.push_back(std::uint64_t{run.first_index} * 2 + (run.count > 1));
    if (run.count > 1) words.push_back(run.count);
  }
  return words;
}

std::vector<TransactionRun> decode_run_words(std::span<const std::uint64_t> words) {
  std::vector<TransactionRun> runs;
  for (std::size_t index = 0; index < words.size(); ++index) {
    runs.push_back({static_cast<std::uint32_t>(words[index] / 2), 1});
    if (words[index] % 2 == 0) continue;
    check_range("run_word_index", ++index, 0, words.size() - 1);
    runs.back().count = static_cast<std::uint32_t>(words[index]);
  }
  return runs;
}

/// Returns the last transactions of a delta, and sets descriptor.run_word_count.
BlockBody encode_layout(DeltaDescriptor& descriptor, std::span<const TransactionRun> runs,
                        std::size_t draft_count) {
  const std::vector<std::uint64_t> words = encode_run_words(runs);
  descriptor.run_word_count = words.size();
  const Bytes packed_runs =
      pack_short_ids(words, get_run_word_bits(draft_count + descriptor.remainder_count));
  Bytes list, fields;
  for (ByteSpan rest = packed_runs; !rest.empty();) {
    const std::size_t byte_count = std::min(rest.size(), kMaxTransactionBytes);
    append_transaction(list, rest.first(byte_count));
    rest = rest.subspan(byte_count);
  }
  WireWriter writer(fields);
  write_signed_header(writer, descriptor.header);
  writer.write_varint(descriptor.prefixes.size());
  for (const DraftPrefix& prefix : descriptor.prefixes) {
    writer.write_bytes(prefix.draft_id);
    writer.write_varint(prefix.transaction_count);
  }
  writer.write_varint(descriptor.remainder_count);
  writer.write_varint(descriptor.run_word_count);
  append_transaction(list, fields);
  return build_block_body(list);
}

std::vector<TransactionRun> read_delta_runs(const BlockBody& delta,
                                            const DeltaDescriptor& descriptor,
                                            std::size_t draft_count) {
  Bytes packed_runs;
  for (auto index = descriptor.remainder_count; index + 1 < delta.get_transaction_count();
       ++index) {
    WireWriter(packed_runs).write_bytes(delta.get_transaction(index));
  }
  WireReader reader(packed_runs);
  const unsigned bit_count = get_run_word_bits(draft_count + descriptor.remainder_count);
  return decode_run_words(read_short_ids(reader, descriptor.run_word_count, bit_count));
}

}  // namespace

bool is_delta_useful(std::size_t drafted_bytes, std::size_t list_bytes, bool can_stream_segments) {
  const std::size_t max_remainder_bytes =
      can_stream_segments ? std::max(kMaxWholeListBytes, list_bytes / kMaxRemainderShareDivisor)
                          : list_bytes;
  return drafted_bytes > list_bytes / kMinDraftShareDivisor &&
         drafted_bytes + max_remainder_bytes >= list_bytes;
}

bool has_sampled_run(const TransactionSequence& drafts, const BlockBody& body,
                     std::size_t run_length) {
  const std::span<const Hash> ids = body.transaction_ids;
  const std::size_t start_count = ids.size() + 1 - std::min(ids.size() + 1, run_length);
  const std::size_t sample_count = std::min<std::size_t>(64, start_count);
  const auto get_prefix = [](const Hash& id) { return std::size_t{id[0]} << 8 | id[1]; };
  std::vector<std::span<const Hash>> samples;
  std::bitset<1 << 16> prefixes;
  for (std::size_t index = 0; index < sample_count; ++index) {
    samples.push_back(ids.subspan(index * start_count / sample_count, run_length));
    prefixes.set(get_prefix(samples.back().front()));
  }
  std::size_t draft_index = 0;
  for (const BodyPtr& part : drafts.get_bodies()) {
    for (const Hash& id : part->transaction_ids) {
      const auto is_match = [&](auto sample) {
        return sample.front() == id && drafts.has_ids_at(draft_index, sample);
      };
      if (prefixes[get_prefix(id)] && std::ranges::any_of(samples, is_match)) return true;
      ++draft_index;
    }
  }
  return false;
}

std::optional<BlockBody> encode_delta(const BlockPtr& block,
                                      const std::vector<DraftPrefix>& prefixes,
                                      const TransactionSequence& drafts, const PartTraffic& traffic,
                                      bool can_stream_segments) {
  const BlockBody& body = block->body;
  const std::span<const Hash> ids = body.transaction_ids;
  const bool is_extension = prefixes.size() == 1 && drafts.get_transaction_count() <= ids.size() &&
                            drafts.has_ids_at(0, ids.first(drafts.get_transaction_count()));
  std::optional<std::vector<std::uint32_t>> draft_indexes;
  if (!is_extension)
    draft_indexes = SequenceIndex(drafts, traffic, block->block_id).find_indexes(ids);
  DeltaDescriptor descriptor{
      *block, shorten_prefixes(prefixes, drafts, traffic,
                               list_part_uses(prefixes, drafts, traffic, draft_indexes))};
  std::uint32_t draft_count = 0;
  for (const DraftPrefix& prefix : descriptor.prefixes) draft_count += prefix.transaction_count;

  std::vector<TransactionRun> runs, delta_runs;
  if (is_extension) runs.push_back({0, draft_count});
  std::size_t drafted_bytes = body.get_list().size();
  for (std::size_t index = is_extension ? draft_count : 0; index < ids.size(); ++index) {
    const std::uint32_t draft_index =
        is_extension ? kNotInDraft
                     : shift_draft_index((*draft_indexes)[index], prefixes, descriptor.prefixes);
    if (draft_index != kNotInDraft) {
      append_to_runs(runs, draft_index);
    } else {
      append_to_runs(runs, draft_count + descriptor.remainder_count++);
      append_to_runs(delta_runs, index);
      drafted_bytes -= body.offsets[index + 1] - body.offsets[index];
    }
  }
  if (!is_delta_useful(drafted_bytes, body.get_list().size(), can_stream_segments))
    return std::nullopt;
  std::erase_if(descriptor.prefixes,
                [](const DraftPrefix& prefix) { return prefix.transaction_count == 0; });

  TransactionSequence sources;
  sources.append_body(share_body(block));
  sources.append_body(std::make_shared<BlockBody>(encode_layout(descriptor, runs, draft_count)));
  for (std::size_t index = ids.size(); index < sources.get_transaction_count(); ++index) {
    append_to_runs(delta_runs, index);
  }
  if (descriptor.remainder_count + sources.get_transaction_count() - ids.size() >
      kMaxTransactionCount) {
    return std::nullopt;
  }
  return compose_body(sources, delta_runs);
}

BlockBody encode_seal(const SignedHeader& header, const DraftId& draft_id) {
  const std::uint32_t count = header.header.transaction_count;
  DeltaDescriptor descriptor{header, {{draft_id, count}}};
  return encode_layout(descriptor, std::array{TransactionRun{0, count}}, count);
}

DeltaDescriptor parse_delta_descriptor(const BlockBody& delta) {
  const std::size_t last_index =
      check_range("transaction_count", delta.get_transaction_count(), 1, kMaxTransactionCount) - 1;
  WireReader reader(delta.get_transaction(last_index));
  DeltaDescriptor descriptor{read_signed_header(reader)};
  descriptor.prefixes.resize(reader.read_varint("draft_count", kMaxDraftCount));
  for (DraftPrefix& prefix : descriptor.prefixes) {
    prefix = {reader.read_array<sizeof(DraftId)>("draft_id"),
              reader.read_varint("draft_transaction_count", kMaxTransactionCount)};
  }
  descriptor.remainder_count = reader.read_varint("remainder_count", last_index);
  descriptor.run_word_count =
      reader.read_varint("run_word_count", descriptor.header.header.transaction_count);
  reader.expect_end();
  check_range("delta_bytes", delta.get_list().size(), 0,
              descriptor.header.header.get_list_bytes() +
                  sizeof(std::uint32_t) * descriptor.run_word_count + kMaxDescriptorBytes);
  return descriptor;
}

BlockPtr decode_delta(const BodyPtr& delta, TransactionSequence drafts) {
  const DeltaDescriptor descriptor = parse_delta_descriptor(*delta);
  if (!verify_header_signature(descriptor.header)) {
    throw InputError("signature=" + to_hex(descriptor.header.signature) + " is invalid");
  }
  const auto runs = read_delta_runs(*delta, descriptor, drafts.get_transaction_count());
  drafts.append_body(delta);
  const Header& header = descriptor.header.header;
  BlockBody body = compose_body(drafts, runs, header.get_list_bytes());
  check_body_matches_header(body, header);
  return std::make_shared<Block>(Block{descriptor.header, std::move(body)});
}

std::vector<ListExtent> list_draft_extents(const BlockBody& delta,
                                           const TransactionSequence& drafts,
                                           const BlockBody& body) {
  const DeltaDescriptor descriptor = parse_delta_descriptor(delta);
  const std::size_t draft_end =
      descriptor.prefixes.empty() ? 0 : descriptor.prefixes[0].transaction_count;
  std::vector<ListExtent> extents;
  std::size_t index = 0;
  for (const TransactionRun& run :
       read_delta_runs(delta, descriptor, drafts.get_transaction_count())) {
    if (run.first_index < draft_end && run.count > 0) {
      const std::size_t count = std::min<std::size_t>(run.count, draft_end - run.first_index);
      extents.push_back({body.offsets[index], drafts.get_list_offset(run.first_index),
                         body.offsets[index + count] - body.offsets[index]});
    }
    index += run.count;
  }
  return extents;
}

}  // namespace blockrelay
