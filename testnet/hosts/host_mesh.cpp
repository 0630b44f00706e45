#include "testnet/hosts/host_mesh.h"

#include <fmt/core.h>

#include <algorithm>

#include "testnet/hosts/time_encoding.h"

namespace blockrelay::testnet {
namespace {

/// More probes find a short round trip sooner, and cost host 0 two wake-ups each.
constexpr Duration kClockProbeInterval = 200ms;
constexpr Duration kMeshPollInterval = 5ms;
/// Applies to the connections of host 0, which carry the probes. It must outlast an overload.
constexpr Duration kHostSilenceTimeout = 60s;

}  // namespace

HostMesh::HostMesh(const HostOptions& options)
    : share_{options.host_index, std::max<std::size_t>(1, options.addresses.size())} {
  for (auto& entry : connect_hosts(options)) {
    const HostIndex host = entry.first;
    Host& state = hosts_.try_emplace(host, std::move(entry.second)).first->second;
    const auto handle_end = [this, host, &state](std::string_view reason) {
      const std::lock_guard lock(mutex_);
      if (state.has_closed || !first_error_.empty()) return;
      first_error_ = fmt::format("host {} failed ({}); its output has the cause", host, reason);
    };
    state.connection.start_threads(
        {std::bind_front(&HostMesh::handle_frame, this, host, std::ref(state)), handle_end});
  }
  if (share_.host_index == 0) return;
  probe_thread_ = std::jthread([this, &host = hosts_.at(0)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      host.connection.send_frame(HostFrame::kClockProbe,
                                 serialize_time(std::chrono::steady_clock::now()));
      std::this_thread::sleep_for(clock_.has_initial_samples() ? kClockProbeInterval
                                                               : kMeshPollInterval);
    }
  });
  wait_until([this] { return clock_.has_initial_samples(); });
}

void HostMesh::send_packets(HostIndex host, ByteSpan batch, TimePoint deadline) {
  hosts_.at(host).connection.send_frame(HostFrame::kPackets, batch, deadline);
}

void HostMesh::set_packet_handler(std::function<void(ByteSpan)> handler) {
  const std::lock_guard lock(packet_handler_mutex_);
  packet_handler_ = std::move(handler);
}

void HostMesh::send_result(HostIndex host, const std::string& name, ByteSpan result) {
  Bytes payload;
  WireWriter writer(payload);
  writer.write_varint(name.size());
  writer.write_bytes(to_byte_span(name));
  writer.write_bytes(result);
  hosts_.at(host).connection.send_frame(HostFrame::kResult, payload);
}

void HostMesh::receive_result(HostIndex host, const std::string& name,
                              std::function<void(Bytes)> handler) {
  std::unique_lock lock(mutex_);
  if (const auto entry = results_.extract({host, name})) {
    lock.unlock();
    return handler(std::move(entry.mapped()));
  }
  result_handlers_[{host, name}] = std::move(handler);
}

void HostMesh::check_hosts() {
  const std::lock_guard lock(mutex_);
  if (!first_error_.empty()) throw std::runtime_error(first_error_);
  for (const auto& [host, state] : hosts_) {
    const Duration silence = std::chrono::steady_clock::now() - state.last_frame_time.load();
    if ((host == 0 || share_.host_index == 0) && silence > kHostSilenceTimeout) {
      throw std::runtime_error(
          fmt::format("host {} has sent nothing for {} s", host, silence / 1s));
    }
  }
}

void HostMesh::close_connections() {
  probe_thread_ = {};
  for (auto& [host, state] : hosts_) state.connection.send_frame(HostFrame::kClose, {});
  wait_until([this] {
    return std::all_of(hosts_.begin(), hosts_.end(), [](auto& entry) {
      return entry.second.has_closed && !entry.second.connection.has_unsent_frames();
    });
  });
}

void HostMesh::handle_frame(HostIndex host, Host& state, HostFrame type, ByteSpan payload) {
  const TimePoint now = std::chrono::steady_clock::now();
  state.last_frame_time = now;
  if (type == HostFrame::kPackets) {
    const std::shared_lock lock(packet_handler_mutex_);
    if (packet_handler_) packet_handler_(payload);
  } else if (type == HostFrame::kClockProbe) {
    Bytes sample = serialize_time(parse_time(payload));
    write_time(WireWriter(sample), now);
    state.connection.send_frame(HostFrame::kClockSample, sample);
  } else if (type == HostFrame::kClockSample && host == 0) {
    WireReader reader(payload);
    const TimePoint send_time = read_time(reader);
    clock_.add_sample(send_time, read_time(reader), now);
  } else if (type == HostFrame::kResult) {
    handle_result(host, payload);
  } else if (type == HostFrame::kClose) {
    state.has_closed = true;
  } else {
    throw InputError(fmt::format("frame_type={} is invalid", static_cast<int>(type)));
  }
}

void HostMesh::handle_result(HostIndex host, ByteSpan payload) {
  WireReader reader(payload);
  const ByteSpan name = reader.read_bytes("name", reader.read_varint("name_length"));
  const ResultKey key{host, std::string(name.begin(), name.end())};
  Bytes result(reader.get_remainder().begin(), reader.get_remainder().end());
  std::unique_lock lock(mutex_);
  if (const auto entry = result_handlers_.extract(key)) {
    lock.unlock();
    return entry.mapped()(std::move(result));
  }
  results_[key] = std::move(result);
}

void HostMesh::wait_until(const std::function<bool()>& condition) {
  while (!condition()) {
    check_hosts();
    std::this_thread::sleep_for(kMeshPollInterval);
  }
}

}  // namespace blockrelay::testnet
