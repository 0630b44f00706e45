#include "index/store_client.h"

namespace blockrelay {

void StoreClient::submit_operation(JobKind kind, std::size_t byte_count, StoreOperation operation) {
  const auto result = std::make_shared<StoreResult>();
  auto run_job = [&store = store_, result, run = std::move(operation.run)] {
    try {
      run(store);
    } catch (const std::bad_alloc&) {
      result->error = "out of memory";  // Fits the string's inline buffer.
    } catch (const std::exception& error) {
      result->error = error.what();
    }
  };
  auto complete_job = [result, complete = std::move(operation.complete)](TimePoint now) {
    complete(now, *result);
  };
  job_runner_.submit_job({kind, byte_count, std::move(run_job), std::move(complete_job)});
}

void StoreClient::enqueue_update(UpdateFactory create_update) {
  updates_.push_back(std::move(create_update));
  if (updates_.size() == 1) start_next_update();
}

void StoreClient::start_next_update() {
  StoreOperation update = updates_.front()();
  update.complete = [this, complete = std::move(update.complete)](TimePoint now,
                                                                  const StoreResult& result) {
    complete(now, result);
    updates_.pop_front();
    if (!updates_.empty()) start_next_update();
  };
  submit_operation(JobKind::kUpdateIndex, 0, std::move(update));
}

}  // namespace blockrelay
