// Moves blocks between the ledger, the peers and the LocalChain.
#pragma once

#include "diagnostics/provenance_table.h"
#include "draft/draft_receiver.h"
#include "draft/segment_sender.h"
#include "engine/peer_set.h"
#include "engine/publish_window.h"
#include "engine/publisher.h"
#include "fetch/transaction_id_cache.h"
#include "index/block_cache.h"

namespace blockrelay {

/// Owns the stream, the fetch, the drafts and the publish calls, and carries each component's
/// actions to the others. block_transfer.cpp follows a block from its header to its save, and
/// transfer_publishing.cpp and transfer_drafts.cpp serve the ledger.
class BlockTransfer {
 public:
  BlockTransfer(const EngineConfig& config, EngineContext& context, LocalChain& chain,
                PeerSet& peers, EngineDependencies& dependencies);

  /// Executes actions until no component has one. Ends every input except a plain datagram.
  void run_actions(TimePoint now);
  /// Saves the verified blocks, starts downloads and resumes publish calls, as far as they fit.
  void run_update(TimePoint now);
  void run_maintenance(TimePoint now);
  /// Runs the timers of the assemblies and the fetch.
  void poll_supplies(TimePoint now);
  /// Excludes the Propagation's deadline.
  TimePoint get_next_deadline() const;
  void add_link(TimePoint now, LinkId link_id, const LinkTable::Link& link);
  void remove_link(TimePoint now, LinkId link_id);

  // As in Engine.
  SignedHeader complete_header(Header header, const IndexLookups& lookups) const;
  void preannounce_block(TimePoint now, const BlockId& parent_id, std::size_t list_bytes);
  void publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                     PublishCallback callback);
  DraftId create_draft(TimePoint now, std::uint64_t height,
                       const std::optional<DraftAuthorization>& authorization);
  std::size_t append_to_draft(TimePoint now, const DraftId& draft_id, std::size_t first_index,
                              BodyPtr body);
  void delete_draft(TimePoint now, const DraftId& draft_id);
  std::optional<DraftId> start_sequence(TimePoint now, const SequenceRequest& request,
                                        const ListSegment& first_segment);
  void send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment);
  void abandon_sequence(TimePoint now, const DraftId& draft_id);
  TransactionSequence read_draft(const DraftId& draft_id) const;
  std::vector<BlockId> list_pending_ids(const BlockSelector& selector) const;
  BlockPtr find_recent_block(const BlockId& block_id) const;
  EngineResources count_resources() const;

  bool is_stream_starting(const BlockId& block_id) const;
  bool is_being_published(const BlockId& block_id) const {
    return pending_publishes_.contains(block_id);
  }

  std::unique_ptr<Propagation> propagation;
  /// The latest block whose assembly has failed to allocate memory, and when.
  std::optional<std::pair<SignedHeader, TimePoint>> allocation_failure;
  SignedHeader last_delayed_header;
  BlockCache cache;
  Publisher publisher;
  Fetcher fetcher;
  DraftTable draft_table;
  DraftSender draft_sender;

 private:
  /// The read-only view that the Fetcher serves from.
  class ServedBlocks final : public BlockLookup {
   public:
    explicit ServedBlocks(const BlockTransfer& transfer) : transfer_(transfer) {}
    BlockPtr find_cached_block(const BlockId& block_id) const override;
    std::span<const Hash> find_transaction_ids(const BlockId& block_id) const override {
      return transfer_.id_cache_.find_ids(block_id);
    }
    bool may_have_block(const BlockId& block_id) const override;

   private:
    const BlockTransfer& transfer_;
  };

  struct PendingPublish {
    PublishCallback callback;
    bool is_new = false;
  };
  /// A publish call for which the PublishWindow has no capacity.
  struct WaitingPublish {
    BlockPtr block;
    IndexLookups lookups;
    std::uint64_t lookup_generation = 0;
    PublishCallback callback;
    TimePoint start_time;
  };

  /// Returns false if component has no action.
  template <typename Component>
  bool run_next_action(TimePoint now, Component& component);
  void execute_action(TimePoint now, const HeaderOffer& offer);
  void execute_action(TimePoint now, const StartAssembly& action);
  void execute_action(TimePoint now, const AddHolder& action);
  void execute_action(TimePoint now, const StartFetch& action);
  void execute_action(TimePoint now, const ResumeMatch& action);
  void execute_action(TimePoint now, const ReleaseAssembly& action);
  void execute_action(TimePoint now, const ReleaseBlock& action);
  void execute_action(TimePoint now, const ReportStall& action);
  void execute_action(TimePoint now, const SaveBlock& action);
  void execute_action(TimePoint now, const ReportDelay& action);
  void execute_action(TimePoint now, const ResolveBlock& action);
  void execute_action(TimePoint now, const Propagation::AdmitHeader& action);
  void execute_action(TimePoint now, const Propagation::SubmitBlock& action);
  void execute_action(TimePoint now, const Propagation::BanPeer& action);
  void execute_action(TimePoint now, const Propagation::CreditPeer& action);
  void execute_action(TimePoint now, const Fetcher::ReadChunkRoots& action);
  void execute_action(TimePoint now, const Fetcher::ReadChunk& action);
  void execute_action(TimePoint now, const Fetcher::RelayedHeader& action);
  void execute_action(TimePoint now, const Fetcher::BanPeer& action);
  void execute_action(TimePoint now, const Fetcher::CreditPeer& action);
  void execute_action(TimePoint now, const AbsentBlock& action);
  void execute_action(TimePoint now, const FinishedLookup& action);
  void execute_action(TimePoint now, const CommittedEvents& action);
  void execute_action(TimePoint now, const FinishedSave& action);
  void execute_action(TimePoint now, const FailedSave& action);
  void execute_action(TimePoint now, const DetectedDamage& action);
  void execute_action(TimePoint now, const AppliedDecision& action);
  void execute_action(TimePoint now, const FinishedDecision& action);
  void execute_action(TimePoint now, const StartStream& action);
  void execute_action(TimePoint now, const UndraftedBlock& action);
  void execute_action(TimePoint now, const ComposedBlock& action);
  void execute_action(TimePoint now, const InvalidDelta& action);
  void execute_action(TimePoint now, const UnadmittedDelta& action);
  void execute_action(TimePoint now, const OverdueDelta& action);
  void execute_action(TimePoint now, const DraftProgress& action);

  DraftOrigin add_nonce(TimePoint now, DraftOrigin origin);
  /// Returns a new draft, or nothing if header, or else the producer key, cannot authorize it.
  std::optional<SegmentBase> create_segment_base(TimePoint now, std::uint64_t height,
                                                 const std::optional<SignedHeader>& header);
  bool is_stream_premature(const Header& header) const;
  /// Stops the deltas of a block that must no longer spread, whether sent or received. Peers need
  /// a delta for some seconds after this node has saved its block.
  void release_drafted_block(const BlockId& block_id);
  /// Includes the streams of the block's deltas.
  bool has_stream(const BlockId& block_id) const;
  void admit_draft_object(TimePoint now, const Propagation::AdmitHeader& request);
  /// Takes a block that was verified outside its assembly, if it has one.
  void submit_block(TimePoint now, const ComposedBlock& submission, const IndexLookups& lookups);
  /// Admits a header from a delta like that of a stream, unless its block has a record.
  void admit_drafted_header(TimePoint now, const SignedHeader& header, const IndexLookups& lookups);
  /// Reads the index entries that the admission of header needs. A failed read omits callback.
  void look_up_block_and_parent(const SignedHeader& header,
                                std::function<void(TimePoint, const IndexLookups&)> callback);
  /// Returns the ID of a block's own header or of its delta, and nothing for a part.
  static std::optional<BlockId> find_supplied_block_id(const SignedHeader& header);
  /// header is admitted, and its link is active.
  void record_provenance(LinkId link_id, const SignedHeader& header,
                         const std::optional<BlockAge>& age);
  void answer_announcement(TimePoint now, const HeaderOffer& offer,
                           BlockTracker::Verdict::Outcome outcome);
  void handle_assembly_update(TimePoint now, BlockId block_id, const AssemblyUpdate& update);
  void finish_assembly(TimePoint now, const AssemblyUpdate& update,
                       const AssemblyStatistics& statistics);
  /// block is held, but not delivered.
  void evict_block_transactions(const BlockPtr& block);
  void postpone_publish_call(WaitingPublish call);
  void update_publish_window(TimePoint now);
  /// Repeats the waiting calls that fit the PublishWindow.
  void resume_publish_calls(TimePoint now);
  void finish_publish_calls(TimePoint now, const BlockId& block_id, PublishResult result);

  EngineContext& context_;
  LocalChain& chain_;
  PeerSet& peers_;
  // The most used components of those.
  Reporter& reporter_ = context_.reporter;
  BlockIndex& index_ = chain_.index;
  BlockTracker& tracker_ = chain_.tracker;
  LinkTable& links_ = peers_.links;

  AssemblyFactory create_assembly_;
  std::function<PoolSnapshot()> get_pool_snapshot_;
  std::function<void(std::span<const Hash>)> evict_transactions_;
  ProvenanceTable provenances_;
  TransactionIdCache id_cache_;
  ServedBlocks served_blocks_{*this};
  std::multimap<BlockId, PendingPublish> pending_publishes_;
  PublishWindow publish_window_{index_.get_tip().height};
  /// Oldest first.
  std::deque<WaitingPublish> waiting_publishes_;
  SegmentSender segment_sender_{draft_table};
  DraftReceiver draft_receiver_;
  /// The transactions of the held blocks, with an exponential decay.
  double recent_transaction_count_ = 0;
  std::uint64_t random_seed_;
  std::uint64_t created_draft_count_ = 0;
  TimePoint supply_poll_time_ = kNoDeadline;
};

}  // namespace blockrelay
