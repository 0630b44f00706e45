#include "draft/delta.h"

#include <bit>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "compact/short_id.h"

namespace blockrelay {
namespace {

/// The drafts must supply at least the block's bytes divided by this. A larger value also uses
/// smaller drafts, for less gain at the same risk that a node lacks a part and must fetch.
constexpr std::size_t kMinDraftShareDivisor = 4;

/// Finds the index of a transaction ID in a sequence, by linear probing.
class SequenceIndex {
 public:
  /// The authors of the transactions must not know salt.
  SequenceIndex(const TransactionSequence& sequence, const Hash& salt)
      : slots_(std::bit_ceil(2 * sequence.get_transaction_count() + 2)),
        multiplier_(WireReader(salt).read_integer<std::uint64_t>("salt") | 1) {
    ids_.reserve(sequence.get_transaction_count());
    for (const BodyPtr& body : sequence.get_bodies()) {
      for (const Hash& id : body->transaction_ids) {
        ids_.push_back(id);
        slots_[find_slot(id)] = static_cast<std::uint32_t>(ids_.size());
      }
    }
  }

  /// Prefers expected_index among equal IDs.
  std::optional<std::size_t> find_index(const Hash& id, std::size_t expected_index) const {
    if (expected_index < ids_.size() && ids_[expected_index] == id) return expected_index;
    const std::uint32_t value = slots_[find_slot(id)];
    return value == 0 ? std::nullopt : std::optional<std::size_t>(value - 1);
  }

 private:
  std::size_t find_slot(const Hash& id) const {
    std::size_t slot = WireReader(id).read_integer<std::uint64_t>("id") * multiplier_ >>
                       std::countl_zero(slots_.size() - 1);
    while (slots_[slot] != 0 && ids_[slots_[slot] - 1] != id)
      slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  RecycledVector<Hash> ids_;
  /// An index plus 1, or 0.
  std::vector<std::uint32_t> slots_;
  std::uint64_t multiplier_;
};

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

}  // namespace

std::optional<BlockBody> encode_delta(const BlockPtr& block, std::vector<DraftPrefix> prefixes,
                                      const TransactionSequence& drafts) {
  const BlockBody& body = block->body;
  const std::span<const Hash> ids = body.transaction_ids;
  const std::size_t draft_count = drafts.get_transaction_count();
  DeltaDescriptor descriptor{*block, std::move(prefixes)};
  std::vector<TransactionRun> runs, delta_runs;
  std::optional<SequenceIndex> sequence_index;
  if (draft_count <= ids.size() && drafts.has_ids_at(0, ids.first(draft_count))) {
    runs.push_back(drafts.get_whole_run());
  } else {
    sequence_index.emplace(drafts, block->block_id);
  }
  std::size_t drafted_bytes = body.get_list().size(), expected_index = 0;
  for (std::size_t index = sequence_index ? 0 : draft_count; index < ids.size(); ++index) {
    if (const auto draft_index = sequence_index
                                     ? sequence_index->find_index(ids[index], expected_index)
                                     : std::nullopt) {
      append_to_runs(runs, *draft_index);
      expected_index = *draft_index + 1;
    } else {
      append_to_runs(runs, draft_count + descriptor.remainder_count++);
      append_to_runs(delta_runs, index);
      drafted_bytes -= body.offsets[index + 1] - body.offsets[index];
    }
  }
  if (drafted_bytes <= body.get_list().size() / kMinDraftShareDivisor) return std::nullopt;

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

  TransactionSequence sources;
  sources.append_body(share_body(block));
  sources.append_body(std::make_shared<BlockBody>(build_block_body(list)));
  for (std::size_t index = ids.size(); index < sources.get_transaction_count(); ++index) {
    append_to_runs(delta_runs, index);
  }
  if (descriptor.remainder_count + sources.get_transaction_count() - ids.size() >
      kMaxTransactionCount) {
    return std::nullopt;
  }
  return compose_body(sources, delta_runs);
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
  return descriptor;
}

BlockPtr decode_delta(const BodyPtr& delta, TransactionSequence drafts) {
  const DeltaDescriptor descriptor = parse_delta_descriptor(*delta);
  if (!verify_header_signature(descriptor.header)) {
    throw InputError("signature=" + to_hex(descriptor.header.signature) + " is invalid");
  }
  Bytes packed_runs;
  for (auto index = descriptor.remainder_count; index + 1 < delta->get_transaction_count();
       ++index) {
    WireWriter(packed_runs).write_bytes(delta->get_transaction(index));
  }
  WireReader reader(packed_runs);
  const unsigned bit_count =
      get_run_word_bits(drafts.get_transaction_count() + descriptor.remainder_count);
  const auto runs = decode_run_words(read_short_ids(reader, descriptor.run_word_count, bit_count));
  drafts.append_body(delta);
  const Header& header = descriptor.header.header;
  BlockBody body = compose_body(drafts, runs, header.get_list_bytes());
  check_body_matches_header(body, header);
  return std::make_shared<Block>(Block{descriptor.header, std::move(body)});
}

}  // namespace blockrelay
