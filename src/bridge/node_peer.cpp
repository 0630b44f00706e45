#include "bridge/node_peer.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/release_guard.h"
#include "crypto/random.h"
#include "net/socket.h"

namespace blockrelay {
namespace {

constexpr std::uint32_t kBitcoinProtocolVersion = 70'015;
constexpr std::uint64_t kWitnessService = 8, kBitcoinCashService = 32;
constexpr std::size_t kCommandBytes = 12, kChecksumBytes = 4, kMessageHeaderBytes = 24;
/// Validating a large block can take minutes, and the node pings every two.
constexpr std::chrono::seconds kPeerTimeout = 600s;

UniqueDescriptor connect_to_node(const HostPort& host_port) {
  const SocketAddress address = resolve_host(host_port).front();
  const int family = has_ipv4_address(address) ? AF_INET : AF_INET6;
  UniqueDescriptor connection(check_errno(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  set_socket_option(connection, IPPROTO_TCP, TCP_NODELAY, 1);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    set_socket_option(connection, SOL_SOCKET, option, timeval{kPeerTimeout.count()});
  sockaddr_storage native_address{};
  const socklen_t size = to_native_address(address, family, native_address);
  check_errno(connect(connection.get(), reinterpret_cast<sockaddr*>(&native_address), size),
              "cannot connect to --p2p-address=" + format_socket_address(address));
  return connection;
}

Bytes receive_exactly(const UniqueDescriptor& socket, std::size_t byte_count) {
  Bytes bytes(byte_count);
  for (MutableByteSpan rest = bytes; !rest.empty();) {
    const ssize_t received_bytes = recv(socket.get(), rest.data(), rest.size(), 0);
    if (received_bytes < 0 && errno == EINTR) continue;
    if (received_bytes <= 0) {
      throw std::runtime_error(
          "the connection to --p2p-address has ended; if that recurs, check --p2p-magic and the "
          "node's log");
    }
    rest = rest.subspan(received_bytes);
  }
  return bytes;
}

bool send_exactly(const UniqueDescriptor& socket, ByteSpan bytes, int flags) {
  while (!bytes.empty()) {
    const ssize_t sent_bytes = send(socket.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno != EINTR) return false;
    bytes = bytes.subspan(std::max<ssize_t>(sent_bytes, 0));
  }
  return true;
}

/// Offers no old blocks, and asks for no transactions.
Bytes build_version_message(std::uint64_t services) {
  constexpr std::size_t kAddressBytes = 26;
  constexpr std::string_view kUserAgent = "/blockrelay/";
  Bytes message;
  WireWriter writer(message);
  writer.write_integer(kBitcoinProtocolVersion);
  writer.write_integer(services);
  writer.write_integer(static_cast<std::uint64_t>(std::time(nullptr)));
  writer.write_bytes(Bytes(2 * kAddressBytes));
  writer.write_integer(generate_random_integer());
  write_compact_size(writer, kUserAgent.size());
  writer.write_bytes(to_byte_span(kUserAgent));
  writer.write_bytes(Bytes(sizeof(std::uint32_t) + 1));  // The height and the relay flag.
  return message;
}

}  // namespace

void NodePeer::run_connection(RpcClient& node) {
  const std::string services = node.call_method("getnetworkinfo").at("localservices");
  services_ = std::stoull(services, nullptr, 16) & (kWitnessService | kBitcoinCashService);
  const UniqueDescriptor socket = connect_to_node(options_.address);
  const ReleaseGuard disconnection([&] {
    shutdown(socket.get(), SHUT_RDWR);  // Ends another thread's send.
    announced_block_.reset();
    const std::scoped_lock lock(send_mutex_, mutex_);
    socket_ = nullptr;
    is_connected_ = false;
    ping_nonce_ = 0;
    reported_id_.clear();
    state_changed_.notify_all();
  });
  {
    const std::lock_guard lock(send_mutex_);
    socket_ = &socket;
  }
  send_message("version", build_version_message(services_));
  while (true) receive_messages(socket);
}

void NodePeer::receive_messages(const UniqueDescriptor& socket) {
  const Bytes header = receive_exactly(socket, kMessageHeaderBytes);
  WireReader reader(header);
  if (const auto magic = reader.read_array<4>("magic"); magic != options_.magic)
    throw InputError("the node's network has --p2p-magic=" + to_hex(magic));
  const ByteSpan command = reader.read_bytes("command", kCommandBytes);
  const std::size_t payload_bytes =
      check_range("payload_bytes", reader.read_integer<std::uint32_t>("length"), 0, kMaxListBytes);
  handle_message(std::string(command.begin(), std::ranges::find(command, 0)),
                 receive_exactly(socket, payload_bytes));
}

void NodePeer::handle_message(std::string_view command, ByteSpan payload) {
  WireReader reader(payload);
  if (command == "version") {
    send_message("verack");
  } else if (command == "verack") {
    Bytes message{/*is_high_bandwidth=*/1};
    WireWriter(message).write_integer<std::uint64_t>((services_ & kWitnessService) != 0 ? 2 : 1);
    send_message("sendcmpct", message);
    logger_.write_log(LogSeverity::kInfo, "connected to the node as a peer");
    const std::lock_guard lock(mutex_);
    is_connected_ = true;
  } else if (command == "ping") {
    send_message("pong", payload);
  } else if (command == "pong") {
    const std::lock_guard lock(mutex_);
    if (reader.read_integer<std::uint64_t>("nonce") == ping_nonce_) ping_nonce_ = 0;
    state_changed_.notify_all();
  } else if (command == "cmpctblock") {
    handle_compact_block(payload);
  } else if (command == "blocktxn") {
    if (!announced_block_ || !announced_block_->add_transactions(payload)) return;
    listener_.handle_block(std::exchange(announced_block_, {})->get_block(), announcement_time_);
  } else if (command == "getblocktxn") {
    const auto block = get_requested_block(reader.read_bytes("block_hash", sizeof(Hash)));
    send_message("blocktxn", build_block_transactions(*block, payload));
  } else if (command == "getdata") {
    for (std::uint64_t count = read_compact_size(reader, "item_count"); count > 0; --count) {
      reader.read_integer<std::uint32_t>("type");  // The bridge announces only blocks.
      const auto block = get_requested_block(reader.read_bytes("block_hash", sizeof(Hash)));
      send_message("block", block->serialize_block());
    }
  }
}

void NodePeer::handle_compact_block(ByteSpan payload) {
  announcement_time_ = std::chrono::steady_clock::now();
  announced_block_.reset();
  AnnouncedBlock announced(payload);
  {
    const std::lock_guard lock(mutex_);
    announced_id_ = compute_native_id(announced.get_block().header);
  }
  if (!listener_.is_block_needed(announced.get_block())) return;
  mirror_.match_block(announced);
  const std::optional<Bytes> request = announced.build_request();
  if (!request) return listener_.handle_block(announced.get_block(), announcement_time_);
  announced_block_ = std::move(announced);
  send_message("getblocktxn", *request);
}

std::shared_ptr<const NativeBlock> NodePeer::get_requested_block(ByteSpan block_hash) {
  const std::string native_id = format_native_hash(block_hash);
  const std::lock_guard lock(mutex_);
  if (!submitted_block_ || compute_native_id(submitted_block_->header) != native_id)
    throw InputError("the node requests a block that the bridge no longer has");
  has_served_request_ = true;
  return submitted_block_;
}

void NodePeer::send_message(std::string_view command, ByteSpan payload) {
  Bytes header(options_.magic.begin(), options_.magic.end());
  WireWriter writer(header);
  writer.write_bytes(to_byte_span(command));
  header.resize(options_.magic.size() + kCommandBytes);
  writer.write_integer(static_cast<std::uint32_t>(payload.size()));
  writer.write_bytes(ByteSpan(compute_double_sha256({payload})).first(kChecksumBytes));
  const std::lock_guard lock(send_mutex_);
  if (socket_ != nullptr && !(send_exactly(*socket_, header, payload.empty() ? 0 : MSG_MORE) &&
                              send_exactly(*socket_, payload, 0))) {
    shutdown(socket_->get(), SHUT_RDWR);
  }
}

bool NodePeer::is_connected() const {
  const std::lock_guard lock(mutex_);
  return is_connected_;
}

bool NodePeer::was_announced(const std::string& native_id) const {
  const std::lock_guard lock(mutex_);
  return native_id == announced_id_;
}

void NodePeer::report_best_block(const std::string& native_id) {
  {
    const std::lock_guard lock(mutex_);
    if (!is_connected_ || std::exchange(reported_id_, native_id) == native_id) return;
  }
  Bytes message;
  WireWriter writer(message);
  writer.write_integer(kBitcoinProtocolVersion);
  write_compact_size(writer, 1);
  writer.write_bytes(parse_native_hash(native_id));
  writer.write_bytes(Hash{});
  send_message("getheaders", message);
}

TimePoint NodePeer::submit_block(const std::shared_ptr<const NativeBlock>& block) {
  std::unique_lock lock(mutex_);
  submitted_block_ = block;
  has_served_request_ = false;
  lock.unlock();
  send_message("cmpctblock", build_compact_block(*block, generate_random_integer()));
  const TimePoint send_time = std::chrono::steady_clock::now();
  // The node handles a peer's messages in order, so a pong follows its work on all earlier ones.
  for (lock.lock(); is_connected_;) {
    const std::uint64_t nonce = ping_nonce_ = generate_random_integer() | 1;
    lock.unlock();
    send_message("ping", std::bit_cast<std::array<std::uint8_t, sizeof(nonce)>>(nonce));
    lock.lock();
    state_changed_.wait_for(lock, kPeerTimeout, [&] { return ping_nonce_ == 0; });
    if (!std::exchange(has_served_request_, false)) break;
  }
  return send_time;
}

}  // namespace blockrelay
