#include "runtime/event_notifier.h"

#include <sys/eventfd.h>

namespace blockrelay {

EventNotifier::Subscription::Subscription(EventNotifier& notifier)
    : notifier_(notifier),
      descriptor_(check_errno(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
  const std::lock_guard lock(notifier_.mutex_);
  notifier_.descriptors_.push_back(descriptor_.get());
}

EventNotifier::Subscription::~Subscription() {
  const std::lock_guard lock(notifier_.mutex_);
  std::erase(notifier_.descriptors_, descriptor_.get());
}

void EventNotifier::Subscription::clear_notification() {
  eventfd_t notification_count;
  eventfd_read(descriptor_.get(), &notification_count);
}

void EventNotifier::notify_readers(const BlockEvent& last_event) {
  const std::lock_guard lock(mutex_);
  last_event_ = last_event;
  for (const int descriptor : descriptors_) eventfd_write(descriptor, 1);
}

BlockEvent EventNotifier::get_last_event() const {
  const std::lock_guard lock(mutex_);
  return last_event_;
}

}  // namespace blockrelay
