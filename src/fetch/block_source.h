// The server's access to block data in assemblies, in memory and on disk.
#pragma once

#include <map>

#include "fetch/fetcher.h"
#include "fetch/reply_payload.h"

namespace blockrelay {

using AssemblyMap = std::map<BlockId, BlockAssembly*>;

/// One read from disk, shared by all the requests that need it.
struct DiskRead {
  bool is_complete = false;
  std::vector<Hash> chunk_roots;
  ChunkContents chunk;
};

class BlockSource {
 public:
  /// host and assemblies must outlive this object. read_listener follows each completed read.
  BlockSource(FetchHost& host, const AssemblyMap& assemblies,
              std::function<void(TimePoint now)> read_listener);

  /// Returns the reply's payload, which is empty if the data is not available. Returns nothing
  /// while the request waits for the disk; the caller then repeats the call with the same
  /// disk_read.
  std::optional<ReplyPayload> load_payload(const FetchRequest& request,
                                           std::shared_ptr<DiskRead>& disk_read);

 private:
  /// A block and a chunk index, which is absent for the chunk roots.
  using ReadKey = std::pair<BlockId, std::optional<std::uint32_t>>;

  /// Returns null if too many reads are running.
  std::shared_ptr<DiskRead> find_or_start_read(const FetchRequest& request);

  FetchHost& host_;
  const AssemblyMap& assemblies_;
  std::function<void(TimePoint now)> read_listener_;
  std::map<ReadKey, std::weak_ptr<DiskRead>> reads_;
  std::size_t running_read_count_ = 0;
};

}  // namespace blockrelay
