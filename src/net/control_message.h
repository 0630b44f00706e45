// The ancillary data of sendmsg and recvmsg; see cmsg(3).
#pragma once

#include <sys/socket.h>

#include <cstring>
#include <optional>

namespace blockrelay {

template <typename Value>
std::optional<Value> find_control_message(msghdr& message, int level, int type) {
  for (cmsghdr* entry = CMSG_FIRSTHDR(&message); entry != nullptr;
       entry = CMSG_NXTHDR(&message, entry)) {
    if (entry->cmsg_level != level || entry->cmsg_type != type) continue;
    Value value;
    std::memcpy(&value, CMSG_DATA(entry), sizeof value);
    return value;
  }
  return std::nullopt;
}

/// Precondition: msg_control has CMSG_SPACE(sizeof value) bytes after msg_controllen.
template <typename Value>
void append_control_message(msghdr& message, int level, int type, const Value& value) {
  char* output = static_cast<char*>(message.msg_control) + message.msg_controllen;
  const cmsghdr header{CMSG_LEN(sizeof value), level, type};
  std::memset(output, 0, CMSG_SPACE(sizeof value));
  std::memcpy(output, &header, sizeof header);
  std::memcpy(output + CMSG_LEN(0), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace blockrelay
