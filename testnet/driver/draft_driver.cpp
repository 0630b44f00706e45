#include "testnet/driver/draft_driver.h"

#include <fmt/core.h>

namespace blockrelay::testnet {
namespace {

/// A ledger appends what it has selected in this time in one request.
constexpr Duration kDraftAppendInterval = 500ms;

}  // namespace

Duration DraftDriver::get_lead_time(std::size_t round) const {
  const WorkloadSettings& workload = context_.plan.scenario.workload;
  if (!workload.draft_lead_s) return from_seconds(workload.producer_notice_s.value_or(0));
  return from_seconds(round == 0 ? workload.block_interval_s : *workload.draft_lead_s);
}

void DraftDriver::start_drafts(std::size_t round, TimePoint publish_time) {
  const Plan& plan = context_.plan;
  if (!plan.scenario.workload.draft_lead_s) return;
  for (const DraftPtr& draft : std::exchange(unused_drafts_, {})) {
    if (!is_producer_alive(*draft) || draft->has_request) continue;
    context_.cluster.delete_draft(draft->producer, draft->draft_id, [=, this](const Reply& reply) {
      context_.history.write_draft_request("draft_delete", draft->producer, draft->draft_id, reply);
    });
  }
  initial_sent_bytes_[round] = context_.cluster.get_network().get_total_counters().sent_bytes;
  for (const NodeIndex producer : plan.rounds[round].unused_draft_producers) {
    if (!context_.is_running(producer)) continue;
    unused_drafts_.push_back(start_draft(round, producer, plan.get_unused_block(round),
                                         publish_time, mix_bits(producer) >> 32));
  }
  TimePoint end_time = publish_time - from_seconds(*plan.scenario.workload.draft_lead_s);
  for (const BlockOrdinal block : plan.rounds[round].blocks) {
    const NodeIndex producer = plan.blocks[block].producer;
    if (plan.scenario.workload.draft_use != DraftUse::kUnused && context_.is_running(producer)) {
      drafts_[block] = start_draft(round, producer, block, end_time, 0);
    }
    end_time += plan.rounds[round].competitor_offset;
  }
}

void DraftDriver::schedule_notice(BlockOrdinal block, TimePoint publish_time) {
  const std::optional<double> notice_s = context_.plan.scenario.workload.producer_notice_s;
  if (!notice_s) return;
  context_.cluster.schedule_task(publish_time - from_seconds(*notice_s), [this, block] {
    const PlannedBlock& planned = context_.plan.blocks[block];
    if (context_.is_running(planned.producer))
      create_draft(planned.index, planned.producer, nullptr);
  });
}

std::string DraftDriver::finish_draft(BlockOrdinal block) {
  if (!context_.plan.scenario.workload.draft_lead_s) return "";
  const std::size_t round = context_.plan.blocks[block].index;
  BlockRecord& record = context_.record.blocks[block];
  record.sent_bytes_before_publish =
      context_.cluster.get_network().get_total_counters().sent_bytes -
      initial_sent_bytes_.at(round);
  const auto entry = drafts_.extract(block);
  if (!entry || !is_producer_alive(*entry.mapped())) return "";
  Draft& draft = *entry.mapped();
  draft.is_finished = true;
  record.drafted_transaction_count = draft.transaction_count;
  const bool is_prefix = context_.plan.scenario.workload.draft_use == DraftUse::kPrefix &&
                         draft.transaction_count == draft.block->drafted_count &&
                         record.header.height == round + 1;
  return is_prefix ? draft.draft_id : "";
}

DraftDriver::DraftPtr DraftDriver::create_draft(std::size_t round, NodeIndex producer,
                                                WorkloadBlockPtr block) {
  const auto draft = std::make_shared<Draft>(
      Draft{producer, context_.processes[producer].kill_count, std::move(block)});
  context_.cluster.create_draft(producer, round + 1, [=, this](const DraftReply& reply) {
    draft->draft_id = reply.draft_id;
    context_.history.write_draft_request("draft_create", producer, reply.draft_id, reply);
    handle_reply(draft, reply);
  });
  return draft;
}

DraftDriver::DraftPtr DraftDriver::start_draft(std::size_t round, NodeIndex producer,
                                               BlockOrdinal block, TimePoint end_time,
                                               std::size_t first_part) {
  const DraftPtr draft = create_draft(round, producer, context_.workload.get_block(block));
  const Duration duration = std::max(Duration{}, end_time - context_.cluster.get_time());
  const std::size_t part_count = 1 + duration / kDraftAppendInterval;
  TimePoint time = end_time - (duration - duration % kDraftAppendInterval);
  for (std::size_t step = 0; step < part_count; ++step, time += kDraftAppendInterval) {
    const std::size_t part = (first_part + step) % part_count;
    const std::size_t begin = draft->block->drafted_count * part / part_count;
    const std::size_t end = draft->block->drafted_count * (part + 1) / part_count;
    if (begin == end) continue;
    context_.cluster.schedule_task(time, [=, this] {
      draft->due_parts.emplace_back(&draft->block->selection_order[begin], end - begin);
      send_due_part(draft);
    });
  }
  return draft;
}

void DraftDriver::send_due_part(const DraftPtr& draft) {
  if (draft->due_parts.empty() || draft->has_request || draft->is_finished ||
      !is_producer_alive(*draft))
    return;
  const DraftAppend append{draft->draft_id, draft->transaction_count, draft->block,
                           draft->due_parts.front()};
  draft->due_parts.pop_front();
  draft->has_request = true;
  context_.cluster.append_to_draft(draft->producer, append, [=, this](const DraftReply& reply) {
    context_.history.write_draft_append(draft->producer, append.draft_id, append.first_index,
                                        append.indexes.size(), reply);
    if (reply.is_success()) draft->transaction_count += append.indexes.size();
    handle_reply(draft, reply);
  });
}

bool DraftDriver::is_producer_alive(const Draft& draft) const {
  return context_.processes[draft.producer].kill_count == draft.kill_count;
}

void DraftDriver::handle_reply(const DraftPtr& draft, const Reply& reply) {
  if (draft->is_finished || !is_producer_alive(*draft)) return;
  // A draft may expire, or end with the first block at its height.
  if (reply.status == kStatusNotFound || reply.status == kStatusConflict) {
    return context_.print_progress(fmt::format("the draft of node {} has ended: {}",
                                               draft->producer, quote_text(reply.error)));
  }
  if (!reply.is_success()) {
    throw std::runtime_error(fmt::format("node {} refused a draft with status {}: {}",
                                         draft->producer, reply.status, quote_text(reply.error)));
  }
  draft->has_request = false;
  send_due_part(draft);
}

}  // namespace blockrelay::testnet
