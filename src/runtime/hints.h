// Early, unconfirmed information about blocks and drafts. Thread safety: any thread.
#pragma once

#include <list>
#include <variant>

#include "diagnostics/engine_observer.h"
#include "runtime/event_notifier.h"

namespace blockrelay {

/// A header that has passed its checks and whose block is not held yet, or the progress of a
/// received draft.
using Hint = std::variant<SignedHeader, DraftProgress>;

class HintReader;

class HintBroadcaster {
 public:
  void broadcast_hint(const Hint& hint);

 private:
  friend class HintReader;

  std::mutex mutex_;
  std::list<HintReader*> readers_;
  EventNotifier notifier_;
};

/// Receives the hints from its construction on. A draft's hint replaces its unread predecessor.
class HintReader {
 public:
  /// A higher count tolerates a longer pause of a reader, and costs up to 1 kB each.
  static constexpr std::size_t kMaxUnreadCount = 1'024;

  /// broadcaster must outlive this object.
  explicit HintReader(HintBroadcaster& broadcaster);
  ~HintReader();

  /// Is readable whenever poll_hints may have a new result.
  int get_descriptor() const { return subscription_.get_descriptor(); }
  /// Returns nothing from the moment at which more than kMaxUnreadCount hints were unread.
  std::optional<std::vector<Hint>> poll_hints();

 private:
  friend class HintBroadcaster;

  void add_hint(const Hint& hint);

  HintBroadcaster& broadcaster_;
  EventNotifier::Subscription subscription_{broadcaster_.notifier_};
  /// The broadcaster's mutex guards this.
  std::optional<std::vector<Hint>> unread_hints_{std::in_place};
};

}  // namespace blockrelay
