// Checks that peers supply block data, which their announcements do not prove.
#pragma once

#include <random>

#include "block/block.h"
#include "fetch/audit_request_id.h"
#include "fetch/messages.h"
#include "transport/transport.h"

namespace blockrelay {

/// A fetch request for data of a verified block, with its only correct reply.
struct AuditSample {
  std::uint64_t height = 0;
  PublicKey producer_key{};
  FetchRequest request;
  Bytes expected_payload;
};

/// The audits of one peer. An audit lasts until the peer has supplied data of a verified block.
struct PeerAudit {
  /// Exceeds the link timeout, so that a stopped peer is lost instead of failing its audit.
  static constexpr Duration kTimeout = 12s;

  /// kNoDeadline unless an audit is running.
  TimePoint start_time = kNoDeadline;
  bool has_ever_passed = false;
  std::size_t request_count = 0;
  /// The subject of the unanswered request, if there is one.
  std::shared_ptr<const AuditSample> requested_sample;
  TimePoint request_time;

  bool is_running() const { return start_time != kNoDeadline; }
  bool has_failed(TimePoint now) const { return start_time <= now - kTimeout; }
  void mark_passed();
};

/// A correct peer that receives each block later than this node has nothing new to supply, so the
/// auditor requests data that the node already has: one random transaction of a recent block.
/// - An audit starts with each link and each verified block. No message of a peer starts one.
/// - Any of the four highest blocks, at most two of each producer, passes it. Rationale: neither a
///   replayed old block nor one producer's blocks that other nodes refuse may make peers fail.
/// - A peer has at most one unanswered request, for which the fetch client leaves room.
class PeerAuditor {
 public:
  /// transport must outlive this object.
  PeerAuditor(Transport& transport, std::uint64_t random_seed)
      : transport_(transport), random_(random_seed) {}

  /// Does not retain block.
  void add_block(const BlockPtr& block);
  void remove_block(const BlockId& block_id);
  bool has_samples() const { return !samples_.empty(); }
  /// Does nothing if the audit is running, or until a block with transactions has been added.
  void start_audit(TimePoint now, PeerAudit& audit) const;
  /// Sends a running audit's next request, if it is due. Call about once per second.
  void advance_audit(TimePoint now, LinkId link_id, PeerAudit& audit);
  /// Returns false unless the fetch message answers the audit's request. Throws InputError if it is
  /// malformed.
  static bool handle_reply(PeerAudit& audit, ByteSpan message);

 private:
  AuditSample create_sample(const BlockPtr& block);

  Transport& transport_;
  std::mt19937_64 random_;
  /// In descending order of height.
  std::vector<std::shared_ptr<const AuditSample>> samples_;
  std::uint64_t next_request_id_ = kFirstAuditRequestId;
};

}  // namespace blockrelay
