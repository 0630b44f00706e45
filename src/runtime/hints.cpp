#include "runtime/hints.h"

namespace blockrelay {

void HintBroadcaster::broadcast_hint(const Hint& hint) {
  const std::lock_guard lock(mutex_);
  for (HintReader* reader : readers_) reader->add_hint(hint);
  notifier_.notify_readers({});
}

HintReader::HintReader(HintBroadcaster& broadcaster) : broadcaster_(broadcaster) {
  const std::lock_guard lock(broadcaster_.mutex_);
  broadcaster_.readers_.push_back(this);
}

HintReader::~HintReader() {
  const std::lock_guard lock(broadcaster_.mutex_);
  broadcaster_.readers_.remove(this);
}

void HintReader::add_hint(const Hint& hint) {
  if (!unread_hints_) return;
  if (const auto* progress = std::get_if<DraftProgress>(&hint)) {
    std::erase_if(*unread_hints_, [&](const Hint& unread_hint) {
      const auto* earlier = std::get_if<DraftProgress>(&unread_hint);
      return earlier != nullptr && earlier->draft_id == progress->draft_id;
    });
  }
  if (unread_hints_->size() == kMaxUnreadCount) return unread_hints_.reset();
  unread_hints_->push_back(hint);
}

std::optional<std::vector<Hint>> HintReader::poll_hints() {
  subscription_.clear_notification();
  const std::lock_guard lock(broadcaster_.mutex_);
  if (!unread_hints_) return std::nullopt;
  return std::exchange(*unread_hints_, {});
}

}  // namespace blockrelay
