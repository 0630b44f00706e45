#include "tests/stream/stream_mesh.h"

#include "tests/support/packets.h"

namespace blockrelay {

void MeshNode::handle_actions(TimePoint now) {
  while (const auto action = stream->poll_action()) {
    if (const auto* request = std::get_if<Propagation::AdmitHeader>(&*action)) {
      stream->handle_admission(now, *request, admit_header(request->header));
    } else {
      credited_links.set(std::get<Propagation::CreditPeer>(*action).link_id);
    }
  }
}

AdmissionResult MeshNode::admit_header(const SignedHeader& header) {
  if (block) return {Admission::kComplete};
  if (assembly) return {Admission::kAssembling, assembly.get(), prefers_fetch};
  const auto handle_update = [this, header](TimePoint now, const AssemblyUpdate& update) {
    stream->handle_demand_change(now, header.block_id);
    if (update.block) stream->handle_verified_block(now, block = update.block);
  };
  assembly =
      create_block_assembly(header, {this, [this] { return pool.get_snapshot(); }, handle_update});
  return {Admission::kAssembling, assembly.get(), prefers_fetch};
}

void StreamMesh::connect_nodes(LinkId first, LinkId second) {
  for (const auto& [index, peer] : {std::pair{first, second}, {second, first}}) {
    nodes[index].links.set(peer);
    nodes[index].stream->add_peer(now, peer, /*network_group=*/peer);
  }
}

void StreamMesh::connect_all_nodes() {
  for (std::size_t first = 0; first < nodes.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) connect_nodes(first, second);
  }
}

bool StreamMesh::run_until(const std::function<bool()>& is_done, Duration timeout) {
  for (const TimePoint deadline = now + timeout; !is_done(); now += 1ms) {
    if (now > deadline) return false;
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const auto entry = in_flight_.extract(in_flight_.begin());
      const auto& [is_delivered, datagram] = entry.mapped();
      if (is_delivered) {
        deliver_datagram(datagram);
      } else if (nodes[datagram.sender].links[datagram.receiver]) {
        nodes[datagram.sender].stream->handle_datagram_loss(
            now, datagram.receiver, std::bit_cast<std::uint64_t>(datagram.tag));
      }
    }
    for (std::size_t index = 0; index < nodes.size(); ++index) run_node(index);
  }
  return true;
}

void StreamMesh::deliver_datagram(const MeshDatagram& datagram) {
  MeshNode& receiver = nodes[datagram.receiver];
  if (!receiver.links[datagram.sender]) return;
  try {
    receiver.stream->handle_datagrams(now, datagram.sender, make_run(datagram.bytes));
    receiver.handle_actions(now);
  } catch (const InputError& error) {
    receiver.bans[datagram.sender] = error.what();
    for (const auto& [index, peer] :
         {std::pair{datagram.sender, datagram.receiver}, {datagram.receiver, datagram.sender}}) {
      nodes[index].links.reset(peer);
      nodes[index].stream->remove_peer(now, peer);
    }
  }
}

void StreamMesh::run_node(LinkId index) {
  MeshNode& node = nodes[index];
  for (Job& job : std::exchange(node.jobs, {})) {
    job.run();
    if (job.complete) job.complete(now);
  }
  if (now >= node.stream->get_next_deadline()) node.stream->handle_timeout(now);
  node.handle_actions(now);
  while (send_datagram(index, DatagramClass::kUrgent)) {
  }
  for (std::size_t count = 0; count < MeshNode::kDatagramsPerMillisecond; ++count) {
    send_datagram(index, DatagramClass::kData);
  }
}

bool StreamMesh::send_datagram(LinkId index, DatagramClass datagram_class) {
  OutgoingDatagram outgoing;
  if (nodes[index].stream->poll_datagrams(now, datagram_class, nodes[index].links,
                                          {&outgoing, 1}) == 0) {
    return false;
  }
  MeshDatagram datagram{index, outgoing.link_id, std::bit_cast<DatagramTag>(outgoing.tag),
                        std::move(outgoing.head)};
  WireWriter(datagram.bytes).write_bytes(outgoing.tail.bytes);
  check_range("datagram_bytes", datagram.bytes.size(), 1, kMaxDatagramBytes);
  const bool is_delivered = filter(datagram);
  if (is_delivered || reports_losses) {
    in_flight_.emplace(now + (is_delivered ? MeshNode::kRtt / 2 : MeshNode::kRtt),
                       std::pair{is_delivered, std::move(datagram)});
  }
  return true;
}

}  // namespace blockrelay
