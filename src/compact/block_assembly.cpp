#include "compact/block_assembly.h"

#include "base/best_effort.h"
#include "block/merkle.h"
#include "compact/id_sample.h"
#include "compact/symbol_queue.h"

namespace blockrelay {
namespace {

/// The ID prefix and the offset that a match reads of each pool entry.
constexpr std::size_t kScannedEntryBytes = 12;
/// Fewer missing symbols arrive sooner than a second match and the decoder's second preparation
/// finish, as a share of the body's rows.
constexpr double kMinRepeatedMatchDeficit = 0.01;

/// Queues input on the event loop and passes it to a Reconstructor, one job at a time. Input that
/// arrives during a job forms the next one, so the batches grow with the load.
class JobAssembly final : public BlockAssembly {
 public:
  JobAssembly(const SignedHeader& signed_header, AssemblyContext context,
              ReconstructorFactory factory);
  ~JobAssembly() override;

  void start_stream(TimePoint, const StreamLayout& layout) override {
    symbols_.start_stream(layout);
  }
  void add_symbol(TimePoint now, StreamObject object, std::size_t symbol_index,
                  const SharedBytes& symbol) override;
  void add_sample(TimePoint now, ByteSpan sample) override;
  void postpone_match(bool is_postponed) override {
    if (std::exchange(is_match_postponed_, is_postponed) && !is_postponed) start_step_if_needed();
  }
  SymbolDemand get_symbol_demand() const override;

  const SignedHeader& get_header() const override { return worker_->signed_header; }
  const AssemblyStatistics& get_statistics() const override { return statistics_; }
  std::size_t count_known_transactions() const override {
    return count_entries(context_.get_known_transactions());
  }
  void resume_match() override {
    context_.reserve_memory = {};
    if (std::exchange(is_match_deferred_, false)) start_step_if_needed();
  }
  void repeat_match() override;
  std::span<const Hash> get_chunk_roots() const override { return chunk_roots_; }
  ChunkStatus get_chunk_status(std::size_t chunk_index) const override {
    if (!statuses_.empty()) return statuses_.at(chunk_index);
    return {.missing = get_full_chunk_mask(get_header().header.transaction_count, chunk_index)};
  }
  ChunkContents get_chunk_contents(std::size_t chunk_index) const override {
    if (snapshots_.empty()) return {};
    return snapshots_.at(chunk_index).get_contents();
  }

  void add_chunk_roots(TimePoint now, std::vector<Hash> chunk_roots) override;
  void add_short_ids(TimePoint now, std::vector<FetchedShortIds> replies) override;
  void add_transactions(TimePoint now, std::size_t chunk_index, SourceId source_id,
                        ChunkContents contents) override;

 private:
  struct Worker {
    const SignedHeader signed_header;
    const ReconstructorFactory factory;
    /// Constructed by the first job, and accessed only by jobs.
    std::unique_ptr<Reconstructor> reconstructor;
  };

  void allocate_chunk_states();
  /// These update a ChunkStatus for input that no job has processed yet.
  void mark_input_pending(const FetchedShortIds& reply);
  void mark_input_pending(const FetchedTransactions& reply);
  void start_step_if_needed();
  Job classify_step() const;
  void finish_step(TimePoint now, StepResult result);
  void record_phase_time(TimePoint now);
  void record_result(TimePoint now, const StepResult& result);

  AssemblyContext context_;
  std::shared_ptr<Worker> worker_;
  /// Tells a job's completion whether this object still exists.
  std::shared_ptr<JobAssembly*> self_ = std::make_shared<JobAssembly*>(this);
  SymbolQueue symbols_;
  StepInput input_;
  std::vector<Hash> chunk_roots_;
  const std::size_t chunk_count_;
  /// These two are empty until data of a chunk has arrived.
  std::vector<ChunkSnapshot> snapshots_;
  std::vector<ChunkStatus> statuses_;
  AssemblyStatistics statistics_;
  TransactionTotal matched_;
  bool has_sample_ = false;
  /// For lack of memory, and by postpone_match.
  bool is_match_deferred_ = false, is_match_postponed_ = false;
  /// is_match_outdated_ lasts from repeat_match until the next step with a matched manifest.
  bool has_started_match_ = false, has_competitor_ = false, is_match_outdated_ = false;
  bool is_step_running_ = false;
  bool is_finished_ = false;
};

JobAssembly::JobAssembly(const SignedHeader& signed_header, AssemblyContext context,
                         ReconstructorFactory factory)
    : context_(std::move(context)),
      worker_(new Worker{signed_header, std::move(factory)}),
      symbols_(signed_header.header),
      chunk_count_(get_chunk_count(signed_header.header.transaction_count)) {
  if (chunk_count_ == 1)
    input_.chunk_roots = chunk_roots_ = {signed_header.header.transaction_root};
  if (chunk_count_ == 0) start_step_if_needed();
}

void JobAssembly::allocate_chunk_states() {
  snapshots_.resize(chunk_count_);
  for (std::size_t index = statuses_.size(); index < chunk_count_; ++index) {
    statuses_.push_back(
        {.missing = get_full_chunk_mask(get_header().header.transaction_count, index)});
  }
}

JobAssembly::~JobAssembly() {
  *self_ = nullptr;
  // Unmapping the buffers takes milliseconds, so a job does it unless that needs too much memory.
  try_allocating([this] {
    auto memory = std::tuple(std::move(worker_), std::move(symbols_), std::move(input_),
                             std::move(snapshots_), std::move(context_.segment));
    auto owner = std::make_shared<std::optional<decltype(memory)>>(std::move(memory));
    context_.job_runner->submit_job({.kind = JobKind::kVerifyChunks,
                                     .run = [owner] { owner->reset(); },
                                     .complete = [](TimePoint) {}});
  });
}

void JobAssembly::add_symbol(TimePoint now, StreamObject object, std::size_t symbol_index,
                             const SharedBytes& symbol) {
  if (is_finished_) return;
  if (!statistics_.first_symbol_time) statistics_.first_symbol_time = now;
  ++statistics_.received_symbol_count;
  symbols_.add_symbol(object, {symbol_index, symbol});
  record_phase_time(now);
  start_step_if_needed();
}

void JobAssembly::add_sample(TimePoint, ByteSpan sample) {
  if (sample.size() != kSampledIdCount * kSampledIdBytes || std::exchange(has_sample_, true) ||
      symbols_.get_demand().phase != SymbolDemand::Phase::kAwaitingManifest) {
    return;
  }
  input_.id_sample.assign(sample.begin(), sample.end());
  start_step_if_needed();
}

void JobAssembly::repeat_match() {
  if (std::exchange(has_competitor_, true) || !has_started_match_) return;
  is_match_outdated_ = true;
  start_step_if_needed();
}

SymbolDemand JobAssembly::get_symbol_demand() const {
  SymbolDemand demand = symbols_.get_demand();
  if (is_finished_) {
    demand.phase =
        statistics_.verified_time ? SymbolDemand::Phase::kDecoding : SymbolDemand::Phase::kFailed;
  }
  return demand;
}

void JobAssembly::add_chunk_roots(TimePoint, std::vector<Hash> chunk_roots) {
  BLOCKRELAY_CHECK(chunk_roots.size() == chunk_count_);
  if (!chunk_roots_.empty()) return;
  input_.chunk_roots = chunk_roots_ = std::move(chunk_roots);
  start_step_if_needed();
}

void JobAssembly::add_short_ids(TimePoint, std::vector<FetchedShortIds> replies) {
  allocate_chunk_states();
  for (FetchedShortIds& reply : replies) {
    BLOCKRELAY_CHECK(
        reply.short_ids.size() ==
        get_chunk_transaction_count(get_header().header.transaction_count, reply.chunk_index));
    if (statuses_.at(reply.chunk_index).missing.none()) continue;
    mark_input_pending(input_.short_ids.emplace_back(std::move(reply)));
  }
  start_step_if_needed();
}

void JobAssembly::add_transactions(TimePoint, std::size_t chunk_index, SourceId source_id,
                                   ChunkContents contents) {
  allocate_chunk_states();
  if ((statuses_.at(chunk_index).missing & contents.get_mask()).none()) return;
  input_.transactions.push_back({chunk_index, source_id, std::move(contents)});
  mark_input_pending(input_.transactions.back());
  start_step_if_needed();
}

void JobAssembly::mark_input_pending(const FetchedShortIds& reply) {
  statuses_[reply.chunk_index].has_short_ids = true;
  statuses_[reply.chunk_index].missing.reset();
}

void JobAssembly::mark_input_pending(const FetchedTransactions& reply) {
  statuses_[reply.chunk_index].missing &= ~reply.contents.get_mask();
}

void JobAssembly::start_step_if_needed() {
  if (is_match_postponed_ && symbols_.get_demand().phase == SymbolDemand::Phase::kMatching) return;
  if (context_.reserve_memory && symbols_.get_demand().phase == SymbolDemand::Phase::kMatching) {
    is_match_deferred_ = !std::exchange(context_.reserve_memory, {})();
  }
  if (is_step_running_ || is_finished_ || is_match_deferred_) return;
  if (std::exchange(is_match_outdated_, false)) {
    const double row_count = get_row_count(get_header().header.get_list_bytes());
    input_.repeats_match =
        symbols_.count_missing_body_symbols() > kMinRepeatedMatchDeficit * row_count;
  }
  const bool has_other_input = input_.repeats_match || !input_.id_sample.empty() ||
                               !input_.short_ids.empty() || !input_.transactions.empty() ||
                               input_.chunk_roots.size() > 1;
  if (!symbols_.fill_step_input(input_) && !has_other_input && chunk_count_ > 0) return;
  has_started_match_ |= !input_.manifest_symbols.empty();
  if (!input_.manifest_symbols.empty() || input_.repeats_match || !input_.short_ids.empty() ||
      !input_.id_sample.empty()) {
    input_.pool = std::make_shared<PoolSnapshot>(context_.get_known_transactions());
  }
  input_.segment = context_.segment;

  struct Step {
    std::shared_ptr<Worker> worker;
    StepInput input;
    StepResult result;
  };
  Job job = classify_step();
  const auto step = std::make_shared<Step>(Step{worker_, std::exchange(input_, {})});
  job.run = [step] {
    // If this is the last reference, the memory is freed here and not on the event loop.
    const std::shared_ptr<Worker> worker = std::move(step->worker);
    try {
      if (!worker->reconstructor) worker->reconstructor = worker->factory(worker->signed_header);
      step->result = worker->reconstructor->run_step(std::move(step->input));
    } catch (const std::bad_alloc&) {
      worker->reconstructor.reset();
      step->result.is_out_of_memory = true;
    }
  };
  job.complete = [step, self = self_](TimePoint now) {
    if (*self) (*self)->finish_step(now, std::move(step->result));
  };
  is_step_running_ = true;
  context_.job_runner->submit_job(std::move(job));
}

Job JobAssembly::classify_step() const {
  const std::size_t list_bytes = get_header().header.get_list_bytes();
  // Only the first segment of a list scans the pool.
  const bool scans_pool = input_.pool && context_.segment.list_offset == 0;
  const std::size_t pool_bytes = scans_pool ? count_entries(*input_.pool) * kScannedEntryBytes : 0;
  if (!input_.manifest_symbols.empty() || input_.repeats_match)
    return {JobKind::kMatchPool, list_bytes + pool_bytes};
  // The first job's byte_count has already covered adding and gathering the matches.
  if (!input_.check_symbols.empty()) return {JobKind::kMatchPool, list_bytes / 16};
  if (input_.decodes_body) {
    if (!symbols_.is_decoder_prepared()) return {JobKind::kPrepareDecoder, list_bytes};
    if (symbols_.get_demand().phase == SymbolDemand::Phase::kDecoding) {
      return {JobKind::kRecoverBlock, list_bytes};
    }
    return {JobKind::kPrepareDecoder, input_.body_symbols.size() * kSymbolBytes};
  }
  if (!input_.short_ids.empty()) {
    return {JobKind::kMatchPool, list_bytes * input_.short_ids.size() / chunk_count_ + pool_bytes};
  }
  if (!input_.id_sample.empty()) return {JobKind::kMatchPool, pool_bytes / 4};
  Job job{JobKind::kVerifyChunks};
  for (const FetchedTransactions& reply : input_.transactions) {
    job.byte_count += reply.contents.get_byte_count();
  }
  return job;
}

void JobAssembly::finish_step(TimePoint now, StepResult result) {
  is_step_running_ = false;
  is_finished_ = result.block || !result.invalid_reason.empty() || result.is_out_of_memory;
  symbols_.handle_step_result(result.stream);
  record_result(now, result);
  if (!is_finished_) record_phase_time(now);
  if (chunk_roots_.empty()) chunk_roots_ = std::move(result.changes.chunk_roots);

  AssemblyUpdate update{.faulty_sources = std::move(result.changes.verification.faulty_sources),
                        .partial_list = std::move(result.partial_list),
                        .block = std::move(result.block),
                        .invalid_reason = std::move(result.invalid_reason),
                        .is_out_of_memory = result.is_out_of_memory};
  if (!result.changes.chunks.empty()) allocate_chunk_states();
  for (auto& [chunk_index, snapshot] : result.changes.chunks) {
    statuses_.at(chunk_index) = snapshot.status;
    snapshots_.at(chunk_index) = std::move(snapshot);
    update.changed_chunks.push_back(chunk_index);
  }
  for (const FetchedShortIds& reply : input_.short_ids) mark_input_pending(reply);
  for (const FetchedTransactions& reply : input_.transactions) mark_input_pending(reply);
  start_step_if_needed();

  const AssemblyListener listener = context_.listener;  // The call may destroy this object.
  listener(now, update);
}

void JobAssembly::record_phase_time(TimePoint now) {
  const SymbolDemand::Phase phase = symbols_.get_demand().phase;
  if (phase == SymbolDemand::Phase::kAwaitingManifest) statistics_.manifest_time.reset();
  if (phase == SymbolDemand::Phase::kAwaitingBody) statistics_.last_symbol_time.reset();
  if (phase == SymbolDemand::Phase::kMatching && !statistics_.manifest_time) {
    statistics_.manifest_time = now;
  }
  if (phase == SymbolDemand::Phase::kDecoding && !statistics_.last_symbol_time) {
    statistics_.last_symbol_time = now;
  }
}

void JobAssembly::record_result(TimePoint now, const StepResult& result) {
  const PartialBlockChanges& changes = result.changes;
  const StreamProgress& stream = result.stream;
  matched_ += changes.matched;
  statistics_.matched_transaction_count = matched_.count;
  statistics_.fetched_transaction_count += changes.fetched.count;
  statistics_.fetched_bytes += changes.fetched.bytes;
  statistics_.false_match_count += changes.verification.false_match_count;
  statistics_.used_symbol_count = stream.used_manifest_symbol_count + stream.used_body_symbol_count;
  if (stream.object == StreamObject::kBody && !statistics_.matched_time) {
    statistics_.matched_time = now;
  }
  if (stream.used_body_symbol_count > 0 && !statistics_.decoded_time) {
    statistics_.decoded_time = now;
  }
  if (result.block) statistics_.verified_time = now;
  if (statistics_.matched_time || result.block) {
    const Header& header = get_header().header;
    statistics_.missing_transaction_count =
        header.transaction_count - std::min<std::size_t>(header.transaction_count, matched_.count);
    statistics_.missing_bytes =
        header.transaction_bytes - std::min(header.transaction_bytes, matched_.bytes);
  }
}

}  // namespace

std::unique_ptr<BlockAssembly> create_block_assembly(const SignedHeader& header,
                                                     AssemblyContext context) {
  return create_custom_assembly(header, std::move(context), create_reconstructor);
}

std::unique_ptr<BlockAssembly> create_custom_assembly(const SignedHeader& header,
                                                      AssemblyContext context,
                                                      ReconstructorFactory factory) {
  return std::make_unique<JobAssembly>(header, std::move(context), std::move(factory));
}

}  // namespace blockrelay
