#include "peers/address_record.h"

namespace blockrelay {

PeerAddress to_peer_address(const AddressRecord& record) {
  return {record.node_id, format_ip_address(record.ip_address), record.port};
}

bool is_address_permitted(const AddressRecord& record, const IpAddress& peer_ip_address) {
  const AddressScope peer_scope = get_address_scope(peer_ip_address);
  return record.port != 0 && record.node_id != kAnyNodeId &&
         get_address_scope(record.ip_address) >=
             (peer_scope == AddressScope::kReserved ? AddressScope::kPublic : peer_scope);
}

std::uint64_t get_network_group(const AddressRecord& record) {
  return get_address_scope(record.ip_address) == AddressScope::kPublic
             ? get_subnet_id(record.ip_address)
             : WireReader(record.node_id).read_integer<std::uint64_t>("node_id");
}

void write_address_records(WireWriter& writer, std::span<const AddressRecord> records) {
  writer.write_varint(records.size());
  for (const AddressRecord& record : records) {
    writer.write_bytes(record.node_id);
    writer.write_bytes(record.ip_address);
    writer.write_integer(record.port);
  }
}

std::vector<AddressRecord> read_address_records(WireReader& reader, std::size_t max_count) {
  std::vector<AddressRecord> records(reader.read_varint("address_count", max_count));
  for (AddressRecord& record : records) {
    record = {reader.read_array<sizeof(NodeId)>("node_id"),
              reader.read_array<sizeof(IpAddress)>("ip_address"),
              reader.read_integer<std::uint16_t>("port")};
  }
  return records;
}

}  // namespace blockrelay
