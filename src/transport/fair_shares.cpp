#include "transport/fair_shares.h"

#include <algorithm>
#include <map>

namespace blockrelay {
namespace {

/// A link can save its share for this long. More lets the stream order a larger block's symbols
/// freely; less restrains a greedy peer sooner.
constexpr Duration kMaxOutputCredit = 4s;
/// Less than the maximum, so that reconnecting gains little.
constexpr Duration kInitialOutputCredit = 1s;
/// The step in which unused shares are redistributed. A smaller one costs more passes over links.
constexpr Duration kRedistributionStep = 10ms;
/// The part of a share that may precede data. Flooding peers can take it from a block; a smaller
/// part would delay the statuses and descriptors of correct peers.
constexpr double kPriorityFraction = 0.25;
constexpr Duration kMaxPriorityCredit = 1s;
/// 50,000 short messages per second. A flood can cause at most twice as many; a lower limit would
/// discard the acknowledgements of a 10 Gbit/s transfer.
constexpr Duration kInputPeriod = 100ms;
constexpr std::size_t kMaxInputCost = 5'000;

}  // namespace

void FairShares::add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id) {
  Account& account = accounts_.emplace(link_id, {.subnet_id = subnet_id});
  account.output_bucket.take_tokens(now, kMaxOutputCredit - kInitialOutputCredit);
  account.bulk_bucket = account.output_bucket;
  update_shares();
}

void FairShares::remove_link(LinkId link_id) {
  accounts_.erase(link_id);
  exhausted_links_.reset(link_id);
  bulk_exhausted_links_.reset(link_id);
  demoted_links_.reset(link_id);
  update_shares();
}

void FairShares::update_shares() {
  std::map<std::uint64_t, std::size_t> link_counts;
  accounts_.visit_entries([&](LinkId, Account& account) { ++link_counts[account.subnet_id]; });
  accounts_.visit_entries([&](LinkId, Account& account) {
    account.share = 1 / static_cast<double>(link_counts.size() * link_counts[account.subnet_id]);
  });
}

void FairShares::charge_output(TimePoint now, LinkId link_id, Duration transmission_time,
                               OutputClass output_class) {
  Account& account = accounts_.at(link_id);
  const bool is_bulk = output_class == OutputClass::kBulk;
  TokenBucket& bucket = is_bulk ? account.bulk_bucket : account.output_bucket;
  if ((is_bulk ? bulk_exhausted_links_ : exhausted_links_)[link_id]) {
    // No link with credit had a packet, so every link receives the time that this one lacks.
    const Duration credit = bucket.get_debt(now) - kMaxOutputCredit + kRedistributionStep;
    accounts_.visit_entries([&](LinkId, Account& other) {
      other.output_bucket.return_tokens(credit);
      other.bulk_bucket.return_tokens(credit);
    });
    refill_budgets(now);
  }
  const double cost_s = to_seconds(transmission_time) / account.share;
  bucket.take_tokens(now, from_seconds(cost_s));
  if (output_class == OutputClass::kPriority) {
    account.priority_bucket.take_tokens(now, from_seconds(cost_s / kPriorityFraction));
  }
  update_link_sets(now, link_id);
}

void FairShares::refill_budgets(TimePoint now) {
  (exhausted_links_ | bulk_exhausted_links_ | demoted_links_).visit_indexes([&](std::size_t index) {
    update_link_sets(now, accounts_.get_link_id(index));
  });
}

void FairShares::update_link_sets(TimePoint now, LinkId link_id) {
  const Account& account = accounts_.at(link_id);
  exhausted_links_[link_id] = account.output_bucket.get_debt(now) > kMaxOutputCredit;
  bulk_exhausted_links_[link_id] = account.bulk_bucket.get_debt(now) > kMaxOutputCredit;
  demoted_links_[link_id] = account.priority_bucket.get_debt(now) > kMaxPriorityCredit;
}

bool FairShares::admit_input(TimePoint now, LinkId link_id) {
  if (now >= input_period_end_) {
    input_period_end_ = now + kInputPeriod;
    total_input_cost_ = 0;
    accounts_.visit_entries([](LinkId, Account& account) { account.input_cost = 0; });
  }
  if (total_input_cost_ < kMaxInputCost) return true;
  const Account& account = accounts_.at(link_id);
  return static_cast<double>(account.input_cost) < account.share * kMaxInputCost;
}

void FairShares::charge_input(LinkId link_id, std::size_t cost) {
  accounts_.at(link_id).input_cost += cost;
  total_input_cost_ += cost;
}

}  // namespace blockrelay
