// The server's access to block data in assemblies, in memory and on disk.
#pragma once

#include <map>

#include "fetch/fetch_context.h"
#include "fetch/reply_payload.h"
#include "fetch/service_budget.h"

namespace blockrelay {

/// One read from disk, shared by all the requests that need it.
struct DiskRead {
  bool is_complete = false;
  std::vector<Hash> chunk_roots;
  ChunkContents chunk;
  /// 0 until the read is complete.
  std::size_t chunk_bytes = 0;
  /// Sized when the job that fills it is submitted. chunk.ids references it after that job.
  std::vector<Hash> transaction_ids;
};

class BlockSource {
 public:
  /// The arguments must outlive this object.
  BlockSource(FetchContext& context, ServiceBudget& budget) : context_(context), budget_(budget) {}

  /// Returns the reply's payload, which is empty if the data is not available. Returns nothing
  /// while the request waits for the disk, a job or its budget; the caller then repeats the call
  /// with the same disk_read.
  std::optional<ReplyPayload> load_payload(TimePoint now, LinkId link_id,
                                           const FetchRequest& request,
                                           std::shared_ptr<DiskRead>& disk_read);

  /// Returns true if the block is in memory, or its assembly has_pool_match.
  bool can_answer_pool_request(const BlockId& block_id) const;

  /// A block and a chunk index, which is absent for the chunk roots.
  using ReadKey = std::pair<BlockId, std::optional<std::uint32_t>>;
  void handle_read_result(TimePoint now, const ReadKey& key, DiskRead result);

 private:
  struct RunningRead {
    std::shared_ptr<DiskRead> read;
    ServiceBudget::ReadOwner owner;
  };

  /// Returns nothing if the block may be on disk.
  std::optional<ReplyPayload> load_from_memory(const FetchRequest& request) const;
  /// Returns null if too many reads are running.
  std::shared_ptr<DiskRead> find_or_start_read(LinkId link_id, const FetchRequest& request);
  void start_hash_job(const std::shared_ptr<DiskRead>& read);

  FetchContext& context_;
  ServiceBudget& budget_;
  std::map<ReadKey, std::weak_ptr<DiskRead>> reads_;
  std::map<ReadKey, RunningRead> running_reads_;
};

}  // namespace blockrelay
