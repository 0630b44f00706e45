// The parts of a node that another program, such as the testnet's, may replace.
#pragma once

#include "pool/transaction_pool.h"
#include "propagation/propagation.h"

namespace blockrelay {

/// Each function is optional, and is called at each start of the engine. The objects that they
/// return are used by the network thread only.
struct NodeExtensions {
  /// Replaces the rateless stream. The pool outlives the result.
  std::function<PropagationFactory(TransactionPool&)> create_propagation_factory;
  /// Receives the paced transport and returns the transport that the node uses.
  std::function<std::unique_ptr<Transport>(std::unique_ptr<Transport>)> decorate_transport;
};

}  // namespace blockrelay
