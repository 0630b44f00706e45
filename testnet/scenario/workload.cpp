#include "testnet/scenario/workload.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "block/merkle.h"
#include "block/transaction_list.h"
#include "testnet/scenario/input_file.h"

namespace blockrelay::testnet {
namespace {

constexpr double kLognormalSigma = 0.6;
constexpr double kParetoAlpha = 1.2;
constexpr double kRecentMissRate = 0.5;
/// The size of unrelated transactions in a scenario whose blocks are empty.
constexpr std::size_t kDefaultTransactionBytes = 213;
/// This bit of a key is set if every block of the round contains the transaction.
constexpr std::uint64_t kCommonKeyBit = 1;

double draw_size_weight(TransactionSizes sizes, Random& random) {
  if (sizes == TransactionSizes::kFixed) return 1;
  const double tail_probability = 1 - random.draw_fraction();
  if (sizes == TransactionSizes::kPareto) return std::pow(tail_probability, -1 / kParetoAlpha);
  const double angle = 2 * std::numbers::pi * random.draw_fraction();  // Box-Muller transform.
  return std::exp(kLognormalSigma * std::sqrt(-2 * std::log(tail_probability)) * std::cos(angle));
}

/// Returns count lengths whose sum is total_bytes, or as near to it as the length limits allow.
std::vector<std::uint32_t> draw_lengths(TransactionSizes sizes, std::size_t count,
                                        std::size_t total_bytes, Random& random) {
  const std::size_t max_length = get_max_transaction_bytes(sizes);
  total_bytes = std::clamp(total_bytes, count, count * max_length);
  std::vector<double> weights(count);
  for (double& weight : weights) weight = draw_size_weight(sizes, random);
  // Each pass redistributes the bytes that the limits removed in the previous one.
  for (int pass = 0; pass < 8; ++pass) {
    const double factor = total_bytes / std::accumulate(weights.begin(), weights.end(), 0.0);
    for (double& weight : weights) weight = std::clamp<double>(weight * factor, 1, max_length);
  }
  std::vector<std::uint32_t> lengths(weights.begin(), weights.end());
  std::size_t sum = std::accumulate(lengths.begin(), lengths.end(), std::size_t{0});
  for (std::size_t index = 0; sum != total_bytes; index = (index + 1) % count) {
    const std::size_t length = lengths[index];
    lengths[index] =
        std::clamp<std::size_t>(sum < total_bytes ? length + 1 : length - 1, 1, max_length);
    sum = sum - length + lengths[index];
  }
  return lengths;
}

/// Appends a length prefix and length incompressible bytes, which depend only on key.
void append_random_transaction(Bytes& list, std::uint64_t key, std::uint32_t length) {
  WireWriter(list).write_integer(length);
  const std::size_t start = list.size();
  list.resize(start + length + sizeof(std::uint64_t));
  Random random(key);
  std::uint8_t* const output = list.data() + start;
  for (std::size_t offset = 0; offset < length; offset += sizeof(std::uint64_t)) {
    const std::uint64_t bits = random.draw_bits();
    std::memcpy(output + offset, &bits, sizeof(bits));
  }
  list.resize(start + length);
}

/// Appends entry with mask XORed into the last 8 bytes of its transaction.
void append_masked_transaction(Bytes& list, ByteSpan entry, std::uint64_t mask) {
  list.insert(list.end(), entry.begin(), entry.end());
  const std::size_t masked_bytes = std::min(sizeof(mask), entry.size() - kLengthPrefixBytes);
  for (std::size_t index = 0; index < masked_bytes; ++index) {
    list[list.size() - 1 - index] ^= static_cast<std::uint8_t>(mask >> (8 * index));
  }
}

std::size_t scale_transaction_count(std::size_t count, std::size_t scale) {
  return std::max<std::size_t>(count / scale, count > 0);
}

IndexedTransactions load_transactions(const std::string& path, std::size_t scale) {
  IndexedTransactions transactions{.list = read_input_file(path, kMaxListBytes)};
  try {
    transactions.offsets = parse_transaction_offsets(transactions.list);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
  transactions.offsets.resize(scale_transaction_count(transactions.get_count(), scale) + 1);
  transactions.list.resize(transactions.offsets.back());
  return transactions;
}

void sort_by_transaction_id(WorkloadBlock& block) {
  std::vector<Hash> ids(block.get_count());
  compute_transaction_ids(parse_transaction_list(block.list), ids);
  std::vector<std::uint32_t> order(block.get_count());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {},
                           [&](std::uint32_t index) -> const Hash& { return ids[index]; });
  WorkloadBlock sorted{{block.build_list(order)}, block.ordinal};
  for (const std::uint32_t index : order) {
    sorted.offsets.push_back(sorted.offsets.back() + block.get_entry(index).size());
    sorted.keys.push_back(block.keys[index]);
  }
  block = std::move(sorted);
}

/// Decides from a transaction's key whether one node lacks it. The lowest keys are the shared
/// misses, and the lowest of those are private.
class MissFilter {
 public:
  MissFilter(const Plan& plan, BlockOrdinal ordinal, NodeIndex node)
      : node_seed_(derive_seed(plan.scenario.seed, "misses", node)) {
    const WorkloadSettings& settings = plan.scenario.workload;
    const auto [min_percent, max_percent] = settings.miss_percent;
    const double miss_rate = Random(node_seed_).draw_uniform(min_percent, max_percent) / 100;
    const double shared_rate = settings.shared_miss_fraction * (min_percent + max_percent) / 200;
    const double independent_rate =
        miss_rate > shared_rate ? (miss_rate - shared_rate) / (1 - shared_rate) : 0;
    rates_.fill({plan.is_cold_node(node) ? 1 : shared_rate, independent_rate});

    if (ordinal >= plan.blocks.size()) return;
    is_producer_ = plan.blocks[ordinal].producer == node;
    const Rates producer_rates{.shared = shared_rate * settings.private_fraction};
    if (is_producer_) rates_.fill(producer_rates);
    for (const BlockOrdinal competitor : plan.rounds[plan.blocks[ordinal].index].blocks) {
      if (plan.blocks[competitor].producer == node) rates_[kCommonKeyBit] = producer_rates;
    }
  }

  bool is_missing(const WorkloadBlock& block, std::size_t index) const {
    const std::uint64_t key = block.keys[index];
    if (!block.is_recent.empty() && block.is_recent[index] && !is_producer_ &&
        to_fraction(key) < kRecentMissRate)
      return true;
    const Rates& rates = rates_[key & kCommonKeyBit];
    const bool is_shared = to_fraction(key) < rates.shared;
    const bool is_independent = to_fraction(mix_bits(key ^ node_seed_)) < rates.independent;
    return is_shared | is_independent;
  }

 private:
  struct Rates {
    double shared = 0;
    double independent = 0;
  };

  std::uint64_t node_seed_;
  bool is_producer_ = false;
  /// Indexed by a key's kCommonKeyBit.
  std::array<Rates, 2> rates_;
};

}  // namespace

Bytes IndexedTransactions::build_list(std::span<const std::uint32_t> indexes) const {
  Bytes output;
  for (const std::uint32_t index : indexes) WireWriter(output).write_bytes(get_entry(index));
  return output;
}

Workload::Workload(const Plan& plan)
    : plan_(plan), cached_blocks_(plan.blocks.size() + plan.rounds.size()) {
  const WorkloadSettings& settings = plan.scenario.workload;
  const std::size_t scale = plan.scenario.network.scale;
  if (settings.transactions_file.empty()) {
    transaction_count_ = scale_transaction_count(settings.transaction_count, scale);
    block_bytes_ = settings.block_bytes / scale;
  } else {
    file_transactions_ = load_transactions(settings.transactions_file, scale);
    transaction_count_ = file_transactions_->get_count();
    block_bytes_ = file_transactions_->list.size() - kLengthPrefixBytes * transaction_count_;
  }
}

WorkloadBlockPtr Workload::get_block(BlockOrdinal ordinal) const {
  const std::lock_guard lock(mutex_);
  WorkloadBlockPtr block = cached_blocks_[ordinal].lock();
  if (!block) {
    block = std::make_shared<WorkloadBlock>(generate_block(ordinal));
    cached_blocks_[ordinal] = block;
  }
  return block;
}

WorkloadBlock Workload::generate_block(BlockOrdinal ordinal) const {
  const bool is_unused = ordinal >= plan_.blocks.size();
  const PlannedBlock planned =
      is_unused ? PlannedBlock{ordinal - plan_.blocks.size()} : plan_.blocks[ordinal];
  const PlannedRound& round = plan_.rounds[planned.index];
  const std::uint64_t round_seed = derive_seed(plan_.scenario.seed, "round", planned.index);
  Random random(round_seed);
  const std::vector<std::uint32_t> lengths =
      draw_lengths(plan_.scenario.workload.transaction_sizes,
                   file_transactions_ ? 0 : transaction_count_, block_bytes_, random);
  std::vector<std::uint32_t> slots(transaction_count_);
  std::iota(slots.begin(), slots.end(), 0);
  if (planned.competitor_index > 0) {
    Random(derive_seed(round_seed, "order", ordinal)).shuffle_values(slots);
  }

  WorkloadBlock block;
  block.ordinal = ordinal;
  block.list.reserve(block_bytes_ + kLengthPrefixBytes * transaction_count_ +
                     sizeof(std::uint64_t));
  for (const std::uint32_t slot : slots) {
    const std::uint64_t slot_bits = mix_bits(round_seed ^ slot);
    const bool is_common = !is_unused && to_fraction(slot_bits) < round.overlap_fraction;
    // The first block has mask 0, so it contains the file's transactions unchanged.
    const std::uint64_t mask = mix_bits(is_common ? round.blocks.front() : ordinal);
    block.keys.push_back((mix_bits(slot_bits ^ mask) & ~kCommonKeyBit) | is_common);
    if (file_transactions_) {
      append_masked_transaction(block.list, file_transactions_->get_entry(slot), mask);
    } else {
      append_random_transaction(block.list, block.keys.back(), lengths[slot]);
    }
    block.offsets.push_back(block.list.size());
  }
  if (plan_.scenario.workload.transaction_order == TransactionOrder::kSorted)
    sort_by_transaction_id(block);
  if (plan_.scenario.workload.draft_lead_s) select_drafted_transactions(block, round);
  return block;
}

void Workload::select_drafted_transactions(WorkloadBlock& block, const PlannedRound& round) const {
  const DraftUse use = plan_.scenario.workload.draft_use;
  // A block without a draft has the usual misses, so that its time compares with the usual one.
  if (use == DraftUse::kUnused && block.ordinal < plan_.blocks.size()) return;
  block.selection_order.resize(block.get_count());
  std::iota(block.selection_order.begin(), block.selection_order.end(), 0);
  if (use == DraftUse::kReordered) {
    Random(derive_seed(plan_.scenario.seed, "draft order", block.ordinal))
        .shuffle_values(block.selection_order);
  }
  block.drafted_count = std::lround(round.drafted_fraction * block.get_count());
  block.is_recent.resize(block.get_count());
  for (const std::uint32_t index : std::span(block.selection_order).subspan(block.drafted_count))
    block.is_recent[index] = true;
  block.drafted_count = std::min<std::size_t>(
      block.drafted_count, plan_.scenario.workload.max_draft_percent * block.get_count() / 100);
}

std::vector<std::uint32_t> Workload::get_missing_indexes(const WorkloadBlock& block,
                                                         NodeIndex node) const {
  const MissFilter filter(plan_, block.ordinal, node);
  std::vector<std::uint32_t> indexes;
  // Misses are unpredictable, so a batch is collected without a branch.
  std::array<std::uint32_t, 1'024> batch;
  for (std::uint32_t index = 0; index < block.keys.size();) {
    const std::size_t end = std::min(block.keys.size(), index + batch.size());
    std::size_t count = 0;
    for (; index < end; ++index) {
      batch[count] = index;
      count += filter.is_missing(block, index);
    }
    indexes.insert(indexes.end(), batch.begin(), batch.begin() + count);
  }
  for (std::uint32_t index = block.keys.size(); index < block.get_count(); ++index)
    indexes.push_back(index);
  return indexes;
}

std::vector<std::uint32_t> Workload::list_pool_indexes(const WorkloadBlock& block,
                                                       NodeIndex node) const {
  const MissFilter filter(plan_, block.ordinal, node);
  std::vector<std::uint32_t> indexes;
  indexes.reserve(block.get_count());
  for (std::uint32_t index = 0; index < block.get_count(); ++index) {
    if (!filter.is_missing(block, index)) indexes.push_back(index);
  }
  Random(derive_seed(plan_.scenario.seed, "pool order", block.ordinal * kMaxNodeCount + node))
      .shuffle_values(indexes);
  return indexes;
}

Bytes Workload::build_pool_list(const WorkloadBlock& block, NodeIndex node) const {
  // Looking up all entries first lets their cache misses overlap.
  std::vector<ByteSpan> entries;
  for (const std::uint32_t index : list_pool_indexes(block, node))
    entries.push_back(block.get_entry(index));
  Bytes list;
  list.reserve(block.list.size());
  for (const ByteSpan entry : entries) list.insert(list.end(), entry.begin(), entry.end());
  return list;
}

std::size_t Workload::count_unrelated_transactions() const {
  return std::lround(plan_.scenario.workload.pool_extra_factor * transaction_count_);
}

const std::vector<SharedBytes>& Workload::get_unrelated_lists() const {
  std::call_once(unrelated_flag_, [this] {
    const std::size_t total_count = count_unrelated_transactions();
    for (std::size_t first = 0; first < total_count; first += transaction_count_) {
      unrelated_lists_.push_back(
          share_bytes(build_random_list(derive_seed(plan_.scenario.seed, "unrelated", first),
                                        std::min(transaction_count_, total_count - first))));
    }
  });
  return unrelated_lists_;
}

Bytes Workload::build_insertion_list(std::size_t batch_index, std::size_t transaction_count) const {
  return build_random_list(derive_seed(plan_.scenario.seed, "insertions", batch_index),
                           transaction_count);
}

Bytes Workload::build_random_list(std::uint64_t seed, std::size_t transaction_count) const {
  const std::size_t total_bytes = transaction_count_ == 0
                                      ? transaction_count * kDefaultTransactionBytes
                                      : transaction_count * block_bytes_ / transaction_count_;
  Random random(seed);
  Bytes list;
  list.reserve(total_bytes + kLengthPrefixBytes * transaction_count + sizeof(std::uint64_t));
  for (const std::uint32_t length : draw_lengths(plan_.scenario.workload.transaction_sizes,
                                                 transaction_count, total_bytes, random)) {
    append_random_transaction(list, random.draw_bits(), length);
  }
  return list;
}

}  // namespace blockrelay::testnet
