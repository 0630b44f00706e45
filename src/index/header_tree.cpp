#include "index/header_tree.h"

#include <algorithm>

namespace blockrelay {
namespace {

using NodeStage = HeaderTree::Node::Stage;

/// The children of the highest rejected headers are refused without a lookup.
constexpr std::size_t kRetainedRejectionCount = 16;

bool is_decided(Connection connection) { return connection >= Connection::kConnected; }

Connection read_connection(BlockStore& store, const BlockId& block_id) {
  if (const std::optional<StoredBlock> entry = store.find_entry(block_id)) {
    const bool is_rejected = entry->availability == Availability::kRejected;
    return is_rejected ? Connection::kRejected : Connection::kConnected;
  }
  return store.find_header(block_id) ? Connection::kConnected : Connection::kUnconnected;
}

}  // namespace

void HeaderTree::add_header(const SignedHeader& header, std::optional<bool> is_rejected) {
  const auto [entry, is_new] = nodes_.try_emplace(header.block_id, Node{header});
  if (!is_new) return;
  Node& node = entry->second;
  edges_.emplace(header.header.parent_id, header.block_id);
  const Node* parent = find_node(header.header.parent_id);
  node.is_excluded = parent != nullptr && parent->is_excluded;
  const std::uint64_t height = header.header.height;
  const std::optional<Connection> inherited = find_parent_connection(header.header);
  if (index_.is_held(header.block_id)) node.stage = NodeStage::kSaved;
  if (is_rejected.value_or(false)) {
    set_connection(node, Connection::kRejected);
  } else if (node.stage == NodeStage::kSaved) {
    set_connection(node, Connection::kConnected);
  } else if (!inherited || (!is_rejected && height <= index_.get_totals().max_refused_height) ||
             (*inherited == Connection::kUnconnected && height <= index_.get_totals().max_height)) {
    // The block may be rejected itself, or an earlier release may have held it as an orphan.
    node.requires_lookup = true;
  } else {
    set_connection(node, *inherited);
  }
  if (node.requires_lookup || !list_children(header.block_id).empty()) handle_change_();
  requires_lookup_ |= node.connection == Connection::kUnknown;
}

bool HeaderTree::add_source(const BlockId& block_id, LinkId link_id, TimePoint save_time) {
  Node* node = find_mutable_node(block_id);
  if (node == nullptr) return false;
  node->sources.set(link_id);
  has_new_source_ |= node->stage != NodeStage::kSaved;
  node->save_time = std::min(node->save_time, save_time);
  if (node->stage != NodeStage::kSaved) ++usages_[get_link_index(link_id)].queued_count;
  return true;
}

void HeaderTree::remove_peer(LinkId link_id) {
  for (auto& [block_id, node] : nodes_) node.sources.reset(link_id);
  usages_.erase(get_link_index(link_id));
}

void HeaderTree::save_ancestors(TimePoint now, const Header& header) {
  mark_due(now, find_mutable_node(header.parent_id), header.producer_key);
}

void HeaderTree::mark_due(TimePoint now, Node* node, const PublicKey& charged_producer) {
  std::vector<BlockId> branch;
  for (; node != nullptr && node->stage == NodeStage::kUnsaved && is_decided(node->connection);
       node = find_mutable_node(node->header.header.parent_id)) {
    const PublicKey& key = node->header.header.producer_key;
    growth_limiter_.charge_header(now,
                                  growth_limiter_.has_header_quota(key) ? key : charged_producer);
    node->stage = NodeStage::kDue;
    branch.push_back(node->header.block_id);
  }
  for (auto id = branch.rbegin(); id != branch.rend(); ++id) due_ids_[due_count_++] = *id;
}

void HeaderTree::update_headers(TimePoint now, TimePoint save_time, StoreClient& store,
                                const std::function<bool(const BlockReference&)>& is_tracked) {
  std::vector<Node*> due_nodes, untracked_nodes;
  for (auto& [block_id, node] : nodes_) {
    if (node.save_time != kNoDeadline && node.save_time <= save_time) due_nodes.push_back(&node);
    if (!is_tracked(get_block_reference(node.header))) untracked_nodes.push_back(&node);
  }
  const auto get_height = [](const Node* node) { return node->header.header.height; };
  std::ranges::stable_sort(due_nodes, std::less(), get_height);
  has_new_source_ = requires_commit_ = false;
  for (Node* node : due_nodes) {
    const PublicKey& key = node->header.header.producer_key;
    if (growth_limiter_.has_header_quota(key)) mark_due(now, node, key);
    requires_commit_ |= node->stage == NodeStage::kDue;
  }
  usages_.clear();
  requires_lookup_ = false;
  for (const auto& [block_id, node] : nodes_) {
    const bool is_unknown = node.connection == Connection::kUnknown;
    requires_lookup_ |= is_unknown;
    if (node.stage == NodeStage::kSaved) continue;
    const bool is_queued = is_unknown || node.stage == NodeStage::kDue;
    node.sources.visit_indexes([&](std::size_t index) {
      ++(is_queued ? usages_[index].queued_count : usages_[index].blocked_count);
    });
  }
  std::ranges::stable_sort(untracked_nodes, std::greater(), get_height);
  release_nodes(now, std::move(untracked_nodes));
  start_lookups(store);
}

void HeaderTree::release_nodes(TimePoint now, std::vector<Node*> nodes) {
  std::size_t ancestor_count = 0, rejected_count = 0;
  for (Node* node : nodes) {
    const std::vector<Node*> children = list_children(node->header.block_id);
    // A running lookup may have missed this header in the store.
    const auto is_unknown = [](const Node* child) {
      return child->connection == Connection::kUnknown;
    };
    if (node->stage == NodeStage::kDue || std::ranges::any_of(children, is_unknown)) continue;
    if (node->stage == NodeStage::kSaved && node->connection == Connection::kRejected &&
        ++rejected_count <= kRetainedRejectionCount) {
      continue;
    }
    if (node->stage == NodeStage::kUnsaved) {
      // The parent of a saved header is in the store, even if its node was added without a lookup.
      const auto is_unsaved = [](const Node* child) { return child->stage != NodeStage::kSaved; };
      if (std::ranges::any_of(children, is_unsaved) &&
          node->connection != Connection::kUnconnected) {
        // This bounds the memory of a chain of abandoned announcements.
        if (++ancestor_count > kMaxUnsavedCountPerPeer)
          node->save_time = std::min(node->save_time, now);
        continue;
      }
      bool is_needed = false;
      node->sources.visit_indexes([&](std::size_t index) {
        is_needed |= !children.empty() || node->connection == Connection::kUnknown ||
                     usages_[index].blocked_count <= kMaxUnsavedCountPerPeer;
      });
      if (is_needed) continue;
      node->sources.visit_indexes([&](std::size_t index) {
        --usages_[index].blocked_count;
        usages_[index].has_eviction = true;
      });
    }
    const BlockId block_id = node->header.block_id;
    edges_.erase({node->header.header.parent_id, block_id});
    nodes_.erase(block_id);
  }
}

void HeaderTree::start_lookups(StoreClient& store) {
  if (is_lookup_running_ || !requires_lookup_) return;
  struct Lookup {
    BlockId parent_id{};
    Connection own_connection{}, parent_connection{};
  };
  const auto lookups = std::make_shared<std::map<BlockReference, Lookup>>();
  for (const auto& [block_id, node] : nodes_) {
    if (node.requires_lookup)
      lookups->emplace(get_block_reference(node.header), Lookup{node.header.header.parent_id});
  }
  if (lookups->empty()) return;
  is_lookup_running_ = true;
  const auto run = [lookups](BlockStore& block_store) {
    for (auto& [block, lookup] : *lookups) {
      lookup.own_connection = read_connection(block_store, block.block_id);
      if (!is_decided(lookup.own_connection))
        lookup.parent_connection = read_connection(block_store, lookup.parent_id);
    }
  };
  const auto complete = [this, lookups, generation = generation_](TimePoint,
                                                                  const StoreResult& result) {
    is_lookup_running_ = false;
    if (!result.is_success()) return;  // The next update repeats it.
    handle_change_();
    if (generation != generation_) return;
    for (const auto& [block, lookup] : *lookups) {
      Node* node = find_mutable_node(block.block_id);
      if (node == nullptr || !std::exchange(node->requires_lookup, false)) continue;
      Connection connection = lookup.own_connection;
      if (is_decided(connection)) {
        node->stage = NodeStage::kSaved;
      } else if (connection = lookup.parent_connection; !is_decided(connection)) {
        connection = find_parent_connection(node->header.header).value_or(connection);
      }
      set_connection(*node, connection);
    }
  };
  store.submit_operation(JobKind::kReadBlock, lookups->size() * sizeof(StoredBlock),
                         {run, complete});
}

std::vector<SignedHeader> HeaderTree::list_due_headers() const {
  std::vector<SignedHeader> headers;
  for (const auto& [index, block_id] : due_ids_) {
    const Node* node = find_node(block_id);
    if (node != nullptr && node->stage == NodeStage::kDue) headers.push_back(node->header);
  }
  return headers;
}

void HeaderTree::handle_commit(std::span<const SignedHeader> headers) {
  for (const SignedHeader& header : headers) {
    Node* node = find_mutable_node(header.block_id);
    if (node == nullptr || std::exchange(node->stage, NodeStage::kSaved) == NodeStage::kSaved)
      continue;
    if (node->connection == Connection::kConnected) log_.append_block(get_block_reference(header));
  }
  std::erase_if(due_ids_, [this](const auto& entry) {
    const Node* node = find_node(entry.second);
    return node == nullptr || node->stage != NodeStage::kDue;
  });
  // The store may have had a header already, or may omit one from its log.
  if (const LogCursor& end = index_.get_totals().header_log_end; log_.get_end() != end)
    log_ = HeldLog(end, index_.get_capacity());
}

void HeaderTree::invalidate_connections(bool is_undo) {
  ++generation_;
  log_ = HeldLog(log_.get_end(), index_.get_capacity());
  for (auto& [block_id, node] : nodes_) {
    node.is_excluded &= !is_undo;
    if (!is_undo && node.connection == Connection::kRejected) continue;
    node.connection = Connection::kUnknown;
    node.requires_lookup = true;
    requires_lookup_ = true;
  }
}

void HeaderTree::exclude_branch(const BlockId& block_id) {
  for (std::vector<Node*> nodes{find_mutable_node(block_id)}; !nodes.empty();) {
    Node* node = nodes.back();
    nodes.pop_back();
    if (node == nullptr || std::exchange(node->is_excluded, true)) continue;
    for (Node* child : list_children(node->header.block_id)) nodes.push_back(child);
  }
}

void HeaderTree::set_connection(Node& node, Connection connection) {
  node.connection = connection;
  for (std::vector<const Node*> parents{&node}; !parents.empty();) {
    const BlockId parent_id = parents.back()->header.block_id;
    parents.pop_back();
    if (parent_id == index_.get_checkpoint().block_id && connection != Connection::kConnected)
      continue;
    for (Node* child : list_children(parent_id)) {
      if (child->requires_lookup || child->connection >= connection) continue;
      child->connection = connection;
      parents.push_back(child);
    }
  }
}

std::optional<Connection> HeaderTree::find_parent_connection(const Header& header) const {
  if (header.height == 1 || index_.find_delivered_height(header.parent_id))
    return Connection::kConnected;
  if (const Node* parent = find_node(header.parent_id)) return parent->connection;
  return index_.is_held(header.parent_id) ? std::optional(Connection::kConnected) : std::nullopt;
}

const HeaderTree::Node* HeaderTree::find_node(const BlockId& block_id) const {
  const auto entry = nodes_.find(block_id);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

HeaderTree::Node* HeaderTree::find_mutable_node(const BlockId& block_id) {
  return const_cast<Node*>(find_node(block_id));
}

std::vector<HeaderTree::Node*> HeaderTree::list_children(const BlockId& parent_id) {
  std::vector<Node*> children;
  for (auto edge = edges_.lower_bound({parent_id, {}});
       edge != edges_.end() && edge->first == parent_id; ++edge) {
    children.push_back(&nodes_.at(edge->second));
  }
  return children;
}

Connection HeaderTree::get_connection(const BlockId& block_id) const {
  const Node* node = find_node(block_id);
  return node == nullptr ? Connection::kUnknown : node->connection;
}

BlockReference HeaderTree::find_branch_parent(BlockReference block, std::uint64_t min_height,
                                              BlockId* child_id) const {
  for (const Node* node = find_node(block.block_id);
       node != nullptr && block.height > min_height && !index_.is_held(block.block_id);
       node = find_node(block.block_id)) {
    if (child_id != nullptr) *child_id = block.block_id;
    block = {block.height - 1, node->header.header.parent_id};
  }
  return block;
}

std::set<BlockReference> HeaderTree::list_missing_parents() const {
  std::set<BlockReference> parents;
  for (const auto& [block_id, node] : nodes_) {
    const Header& header = node.header.header;
    if (node.connection == Connection::kUnconnected && !nodes_.contains(header.parent_id))
      parents.insert({header.height - 1, header.parent_id});
  }
  return parents;
}

HeaderTree::PeerUsage HeaderTree::get_usage(LinkId link_id) const {
  const auto entry = usages_.find(get_link_index(link_id));
  return entry == usages_.end() ? PeerUsage() : entry->second;
}

}  // namespace blockrelay
