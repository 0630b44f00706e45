// The network thread's loop, which the daemon and the simulator both run.
#pragma once

#include "engine/engine.h"
#include "engine/wakeup_limiter.h"

namespace blockrelay {

/// Decides when the thread wakes and what it then does. A subclass supplies the clock and the
/// socket, and alternates between waiting as get_next_wait says and calling run_iteration.
class NodeLoop : protected LinkListener {
 public:
  /// Has one sample for each accepted symbol.
  DurationHistogram get_hop_delays() const;

 protected:
  /// A posted task or a job's completion ends any wait.
  struct Wait {
    TimePoint deadline;
    /// If false, packets stay in the socket so that the next iteration handles them together.
    bool is_ended_by_packet = true;
  };

  /// The arguments must remain valid while the loop runs.
  void attach_engine(Engine& engine, Transport& transport);
  Wait get_next_wait() const;
  /// Receives, runs the expired timers, which include the planning of streams, and sends. wait has
  /// ended at wakeup_time.
  void run_iteration(const Wait& wait, TimePoint wakeup_time);
  TimePoint get_timer_deadline() const;

  virtual TimePoint read_clock() const = 0;
  /// Passes the socket's packets to the LinkListener functions.
  virtual void receive_packets() = 0;
  /// Also sends what earlier calls have left. Returns false, and keeps the rest, if the socket is
  /// full; its becoming writable must then end the wait.
  virtual bool send_packets(std::span<OutgoingPacket> packets) = 0;

  /// The latest reading of the clock.
  TimePoint now_;

 private:
  void handle_link_up(LinkId link_id, const PeerInfo& peer) final;
  void handle_link_down(LinkId link_id) final;
  void handle_address_change(LinkId link_id, const IpAddress& ip_address,
                             std::uint16_t port) final {
    engine_->handle_address_change(link_id, ip_address, port);
  }
  void handle_probe(const IpAddress& ip_address, std::uint16_t port) final {
    engine_->handle_probe(ip_address, port);
  }
  void handle_packets(TimePoint arrival_time, LinkId link_id,
                      std::span<const ByteSpan> packets) final;
  /// Returns true if there was any packet.
  bool send_due_packets();

  Engine* engine_ = nullptr;
  Transport* transport_ = nullptr;
  const PropagationCounters* counters_ = nullptr;
  TimePoint previous_wakeup_time_;
  /// Of the current iteration's packets.
  TimePoint first_arrival_time_;
  /// Until this time, packets and timers wait.
  TimePoint batch_time_ = kDistantPast;
  bool is_socket_full_ = false;
  WakeupLimiter wakeup_limiter_;
  PacketBatch batch_;
  /// Excludes the symbols that were deferred.
  DurationHistogram hop_delays_;
};

}  // namespace blockrelay
