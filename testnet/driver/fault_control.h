// The memory through which the runner controls a blockrelay-test-node.
#pragma once

#include <atomic>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

#include "testnet/driver/cluster.h"

namespace blockrelay::testnet {

/// Rationale: signals cannot select the behavior, because a paused process gets them in any order.
struct FaultControl {
  std::atomic<NodeBehavior> behavior = NodeBehavior::kCorrect;
  /// The messages and symbols that the node has corrupted or withheld.
  std::atomic<std::uint64_t> action_count = 0;
};

/// Maps a file of sizeof(FaultControl) bytes, which are initially zero.
class FaultControlFile {
 public:
  explicit FaultControlFile(const std::string& path)
      : region_(boost::interprocess::file_mapping(path.c_str(), boost::interprocess::read_write),
                boost::interprocess::read_write) {
    check_range("fault_control_file_bytes", region_.get_size(), sizeof(FaultControl),
                sizeof(FaultControl));
  }

  FaultControl& get_control() const { return *static_cast<FaultControl*>(region_.get_address()); }

 private:
  boost::interprocess::mapped_region region_;
};

}  // namespace blockrelay::testnet
