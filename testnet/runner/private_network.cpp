#include "testnet/runner/private_network.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>
#include <fstream>

#include "base/file_descriptor.h"
#include "testnet/network/nat_model.h"

namespace blockrelay::testnet {

void enter_private_network() {
  const uid_t user_id = geteuid();
  const gid_t group_id = getegid();
  check_errno(unshare(CLONE_NEWNET | (user_id == 0 ? 0 : CLONE_NEWUSER)),
              "topology = \"discovery\" needs root or user namespaces: unshare");
  if (user_id != 0) {
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/uid_map") << fmt::format("{0} {0} 1", user_id);
    std::ofstream("/proc/self/gid_map") << fmt::format("{0} {0} 1", group_id);
  }
  const UniqueDescriptor control(
      check_errno(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  ifreq request{};
  std::strcpy(request.ifr_name, "lo");
  request.ifr_flags = IFF_UP;
  check_errno(ioctl(control.get(), SIOCSIFFLAGS, &request), "enable the loopback interface");
  // Every address of a prefix on that interface is local.
  std::strcpy(request.ifr_name, "lo:public");
  for (const auto& [command, value] :
       {std::pair<unsigned long, std::uint32_t>{SIOCSIFADDR, kFirstPublicAddress + 1},
        {SIOCSIFNETMASK, -(kPublicSubnetCount << 16)}}) {
    const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(value)}};
    std::memcpy(&request.ifr_addr, &address, sizeof address);
    check_errno(ioctl(control.get(), command, &request), "add the public prefix");
  }
}

}  // namespace blockrelay::testnet
