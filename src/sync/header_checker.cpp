#include "sync/header_checker.h"

#include <algorithm>

#include "sync/sync_messages.h"

namespace blockrelay {
namespace {

/// Returns false if the block is stored, so that its signature is irrelevant.
bool add_offer_lookups(BlockStore& store, HeaderOffer& offer) {
  const Header& header = offer.header.header;
  const bool is_first_lookup = offer.lookups.empty();
  const auto& entry = add_lookup(store, offer.header.block_id, offer.lookups);
  const bool is_stored = entry && entry->availability == Availability::kStored;
  // A stored block is needed only if it is damaged, and then its offer returns for these lookups.
  if (is_stored && is_first_lookup) return false;
  add_lookup(store, header.parent_id, offer.lookups);
  return true;
}

}  // namespace

bool HeaderChecker::check_offer(TimePoint now, const HeaderOffer& offer, bool requires_lookup) {
  const bool is_announcement = offer.source < HeaderSource::kHeldLog;
  if (is_announcement && !requires_lookup &&
      work_queue_.charge_cost(now, offer.link_id, kSignatureCheckCost)) {
    HeaderOffer checked_offer = offer;
    checked_offer.is_signature_valid = verify_header_signature(offer.header);
    push_action(std::move(checked_offer));
    return true;
  }
  Link& link = links_[offer.link_id];
  if (is_announcement && link.checks.size() >= kMaxOfferCountPerLink) return false;
  // Earlier lookups are repeated, because a decision may make them obsolete during the wait.
  link.checks.push_back({offer, requires_lookup || !offer.lookups.empty()});
  start_checks(now, offer.link_id, link);
  return true;
}

void HeaderChecker::retry_failed_checks(TimePoint now) {
  for (auto& [link_id, link] : links_) start_checks(now, link_id, link);
}

void HeaderChecker::start_checks(TimePoint now, LinkId link_id, Link& link) {
  if (link.is_running || link.checks.empty()) return;
  link.is_running = true;
  const auto check_count =
      std::min<std::ptrdiff_t>(std::ssize(link.checks), kMaxRequestedHeaderCount);
  const auto batch =
      std::make_shared<std::vector<Check>>(link.checks.begin(), link.checks.begin() + check_count);
  const auto run = [batch](BlockStore& store) {
    for (auto& [offer, requires_lookup] : *batch) {
      if (requires_lookup && !add_offer_lookups(store, offer)) continue;
      if (!offer.is_signature_valid)
        offer.is_signature_valid = verify_header_signature(offer.header);
    }
  };
  const auto complete = [this, &link, link_id, batch, generation = index_.get_lookup_generation()](
                            TimePoint time, const StoreResult& result) {
    link.is_running = false;
    if (!result.is_success()) return;
    if (generation == index_.get_lookup_generation()) {
      link.checks.erase(link.checks.begin(), link.checks.begin() + std::ssize(*batch));
      if (link.checks.empty()) link.checks.shrink_to_fit();
      for (Check& check : *batch) push_action(std::move(check.offer));
    }
    start_checks(time, link_id, link);
  };
  work_queue_.submit_operation(now, link_id, check_count * (kSignatureCheckCost + kIndexRowCost),
                               {run, complete});
}

}  // namespace blockrelay
