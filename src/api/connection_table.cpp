#include "api/connection_table.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <tuple>

#include "api/http_connection.h"
#include "base/check.h"

namespace blockrelay {
namespace {

void evict_connection(ConnectionTable::Connection& connection) {
  connection.is_evicted = true;
  const bool is_waiting = connection.activity == ConnectionTable::Activity::kWait;
  shutdown(connection.socket.get(), is_waiting ? SHUT_RD : SHUT_RDWR);
}

auto get_eviction_rank(const ConnectionTable::Connection& connection) {
  return std::tuple(connection.level, connection.activity, connection.activity_time);
}

}  // namespace

ConnectionTable::ConnectionTable(std::size_t max_authenticated_count)
    : max_authenticated_count_(max_authenticated_count) {
  BLOCKRELAY_CHECK(max_authenticated_count >= 4);
}

ConnectionTable::Handle ConnectionTable::add_connection(UniqueDescriptor socket) {
  const std::size_t max_count = max_authenticated_count_ + max_authenticated_count_ / 4;
  const auto has_capacity = [&] { return connections_.size() < max_count; };
  std::unique_lock lock(mutex_);
  if (!has_capacity()) {
    if (Connection* candidate = find_eviction_candidate(/*is_authenticated=*/false)) {
      evict_connection(*candidate);
    }
    if (!connection_removed_.wait_for(lock, 1s, has_capacity)) {
      throw std::runtime_error(fmt::format("all {} connections are busy", max_count));
    }
  }
  return connections_.emplace(connections_.end(), std::move(socket));
}

void ConnectionTable::remove_connection(Handle connection) {
  const std::lock_guard lock(mutex_);
  connections_.erase(connection);
  connection_removed_.notify_all();
}

void ConnectionTable::begin_request(Handle connection, AccessLevel level) {
  const std::lock_guard lock(mutex_);
  if (connection->is_evicted) throw HttpConnectionError("a new connection has replaced this one");
  connection->activity = Activity::kRequest;
  if (level <= connection->level) return;
  const std::size_t other_count = std::ranges::count_if(connections_, [&](const Connection& other) {
    return other.level != AccessLevel::kNone && !other.is_evicted && &other != &*connection;
  });
  if (other_count >= max_authenticated_count_) {
    Connection& candidate = *find_eviction_candidate(/*is_authenticated=*/true);
    if (std::pair(candidate.level, candidate.activity) >= std::pair(level, Activity::kRequest)) {
      throw HttpError(503, "too_many_connections",
                      fmt::format("all {} connections are in use", max_authenticated_count_));
    }
    evict_connection(candidate);
  }
  connection->level = level;
}

void ConnectionTable::record_activity(Handle connection, Activity activity) {
  const std::lock_guard lock(mutex_);
  if (connection->is_evicted && activity == Activity::kRequest) {
    throw HttpError(503, "too_many_connections", "a new connection has replaced this one");
  }
  connection->activity = activity;
  connection->activity_time = std::chrono::steady_clock::now();
}

void ConnectionTable::close_connections(Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto is_empty = [this] { return connections_.empty(); };
  for (const Connection& connection : connections_) shutdown(connection.socket.get(), SHUT_RD);
  connection_removed_.wait_for(lock, timeout, is_empty);
  for (Connection& connection : connections_) {
    connection.is_evicted = true;
    shutdown(connection.socket.get(), SHUT_RDWR);
  }
  connection_removed_.wait(lock, is_empty);
}

ConnectionTable::Connection* ConnectionTable::find_eviction_candidate(bool is_authenticated) {
  Connection* candidate = nullptr;
  for (Connection& other : connections_) {
    if (other.is_evicted || (other.level != AccessLevel::kNone) != is_authenticated) continue;
    if (candidate == nullptr || get_eviction_rank(other) < get_eviction_rank(*candidate)) {
      candidate = &other;
    }
  }
  return candidate;
}

}  // namespace blockrelay
