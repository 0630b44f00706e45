#include "testnet/simulator/modelled_pool_log.h"

#include <numeric>

namespace blockrelay::testnet {

class ModelledPoolLog::ModelledReferences final : public ReferenceWrite {
 public:
  explicit ModelledReferences(ModelledPoolLog& log) : log_(log) {}

  std::size_t find_references(const std::shared_ptr<const BlockBody>& body,
                              std::size_t body_index) override {
    const double list_bytes = body->get_list().size() - body->offsets[body_index];
    return (body->get_transaction_count() - body_index) * kReferenceBytes +
           static_cast<std::size_t>(list_bytes * log_.settings_.pool->find_unlogged_share(*body));
  }

  void write_references(bool) override {}

  void finish_file(const BlockPtr& block) override {
    log_.store_.write_block(block);
    log_.deferred_list_bytes_.push_back(block->header.get_list_bytes());
  }

 private:
  ModelledPoolLog& log_;
};

void ModelledPoolLog::restart(const PoolLogSettings& settings) {
  settings_ = settings;
  log_bytes_ = written_bytes_ = 0;
}

PoolLogStatus ModelledPoolLog::get_status() {
  const std::deque<std::size_t>& sizes = deferred_list_bytes_;
  return {.mode = settings_.mode,
          .write_rate = settings_.write_rate,
          .added_bytes = get_backlog().get_added_bytes(),
          .log_bytes = log_bytes_,
          .deferred_count = sizes.size(),
          .deferred_bytes = std::reduce(sizes.begin(), sizes.end()),
          .next_deferred_bytes = sizes.empty() ? 0 : sizes.front() - written_bytes_};
}

std::shared_ptr<ReferenceWrite> ModelledPoolLog::begin_reference_write() {
  return std::make_shared<ModelledReferences>(*this);
}

void ModelledPoolLog::append_transactions(std::size_t max_bytes) {
  log_bytes_ += get_backlog().log_bytes(max_bytes);
}

void ModelledPoolLog::write_deferred_part(std::size_t max_bytes) {
  if ((written_bytes_ += max_bytes) < deferred_list_bytes_.front()) return;
  deferred_list_bytes_.pop_front();
  written_bytes_ = 0;
}

void ModelledPoolLog::remove_unused_files(bool keeps_log) {
  if (keeps_log) return;
  log_bytes_ = 0;
  get_backlog().clear_log();
}

}  // namespace blockrelay::testnet
