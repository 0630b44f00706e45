#include "testnet/driver/output_file.h"

#include <unistd.h>

#include <cstdio>
#include <system_error>

namespace blockrelay::testnet {

void write_synced_file(const std::string& path, ByteSpan contents) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "we"),
                                                             std::fclose);
  if (!file ||
      (!contents.empty() && std::fwrite(contents.data(), contents.size(), 1, file.get()) != 1) ||
      std::fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path);
  }
}

}  // namespace blockrelay::testnet
