// Wakes the readers of the event log. Thread safety: any thread.
#pragma once

#include <mutex>

#include "base/file_descriptor.h"
#include "index/block_store.h"

namespace blockrelay {

class EventNotifier {
 public:
  /// Has a descriptor that is readable from a notification until clear_notification.
  class Subscription {
   public:
    explicit Subscription(EventNotifier& notifier);
    Subscription(const Subscription&) = delete;
    ~Subscription();

    int get_descriptor() const { return descriptor_.get(); }
    void clear_notification();

   private:
    EventNotifier& notifier_;
    UniqueDescriptor descriptor_;
  };

  /// The engine's state reflects the log up to and including last_event.
  void notify_readers(const BlockEvent& last_event);
  BlockEvent get_last_event() const;

 private:
  mutable std::mutex mutex_;
  std::vector<int> descriptors_;
  BlockEvent last_event_;
};

}  // namespace blockrelay
