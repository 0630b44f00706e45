// blockrelay-fuzz --target=NAME [--write-seeds=DIRECTORY] [libFuzzer arguments]
// Without --target, prints the target names. libFuzzer ignores arguments that start with "--".
#include <filesystem>
#include <fstream>
#include <iostream>

#include "fuzz/fuzz_target.h"

namespace blockrelay {
namespace {

FuzzTarget selected_target;

std::string_view find_option(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) return argument.substr(prefix.size());
  }
  return {};
}

FuzzTarget select_target(std::string_view name) {
  for (const FuzzTarget& target : get_fuzz_targets()) {
    if (target.name == name) return target;
  }
  if (!name.empty()) std::cerr << "--target=" << quote_text(name) << " must be one of:\n";
  for (const FuzzTarget& target : get_fuzz_targets()) std::cout << target.name << '\n';
  std::exit(name.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
}

void write_seeds(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  std::size_t index = 0;
  for (const Bytes& seed : selected_target.make_seeds()) {
    std::ofstream(directory / ("seed-" + std::to_string(index++)), std::ios::binary)
        << to_text(seed);
  }
}

}  // namespace

// NOLINTBEGIN: libFuzzer prescribes these signatures.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** argument_values) {
  const std::span arguments(*argument_values, *argument_count);
  selected_target = select_target(find_option(arguments, "--target="));
  const std::string_view directory = find_option(arguments, "--write-seeds=");
  if (!directory.empty()) write_seeds(directory);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t byte_count) {
  selected_target.run_input({data, byte_count});
  return 0;
}
// NOLINTEND

}  // namespace blockrelay
