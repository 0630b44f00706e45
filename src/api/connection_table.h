// The open connections of the HTTP server, and which of them yields to a new one.
#pragma once

#include <condition_variable>
#include <list>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace blockrelay {

/// What the token of a request permits.
enum class AccessLevel { kNone, kReadOnly, kFull };

/// A connection has the highest AccessLevel of its requests, and never displaces a higher one.
/// - At most max_authenticated_count connections are above kNone. One more replaces a connection
///   of a lower level, or else the longest idle one of its own level, or else that level's oldest
///   wait for a block, or else its stream whose last write is oldest. Their clients can resume.
/// - A quarter as many again may be open in total. One more replaces the longest idle at kNone.
/// Eviction shuts the socket down, after which the connection's thread removes it. A wait keeps its
/// output, for the 503 response.
/// Thread safety: any thread.
class ConnectionTable {
 public:
  /// In the order of eviction.
  enum class Activity { kIdle, kWait, kStream, kRequest };

  struct Connection {
    explicit Connection(UniqueDescriptor accepted_socket) : socket(std::move(accepted_socket)) {}

    const UniqueDescriptor socket;
    AccessLevel level = AccessLevel::kNone;
    Activity activity = Activity::kIdle;
    /// When the last request or the stream's last write ended, or the wait began.
    TimePoint activity_time = std::chrono::steady_clock::now();
    bool is_evicted = false;
  };
  using Handle = std::list<Connection>::iterator;

  explicit ConnectionTable(std::size_t max_authenticated_count);

  /// If the table is full, waits until an evicted connection has released its descriptor. Throws
  /// std::runtime_error if that takes more than 1 s.
  Handle add_connection(UniqueDescriptor socket);
  /// Closes the socket.
  void remove_connection(Handle connection);

  /// Throws HttpError 503 if no connection yields.
  void begin_request(Handle connection, AccessLevel level);
  /// Reports the end of a request (kIdle), the start of a wait (kWait) and its end (kRequest), or a
  /// write of an unbounded response (kStream). kRequest throws HttpError 503 after an eviction.
  void record_activity(Handle connection, Activity activity);

  /// Ends all input at once and all output after timeout, and waits until the table is empty.
  void close_connections(Duration timeout);

 private:
  /// Returns the connection that is first in the order of eviction, or null.
  Connection* find_eviction_candidate(bool is_authenticated);

  const std::size_t max_authenticated_count_;
  std::mutex mutex_;
  std::condition_variable connection_removed_;
  std::list<Connection> connections_;
};

}  // namespace blockrelay
