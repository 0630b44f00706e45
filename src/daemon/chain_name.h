// A chain's ID is the hash of its name's bytes, so two names that look alike select two chains.
#pragma once

#include <string_view>

namespace blockrelay {

/// Throws an InputError that names field_name and the character unless name is UTF-8 in the normal
/// form NFKC, and consists of visible ASCII, single spaces between words, and letters, marks and
/// digits. It must not mix ASCII letters with Greek or Cyrillic ones.
void check_chain_name(std::string_view field_name, std::string_view name);

}  // namespace blockrelay
