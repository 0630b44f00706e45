// The input and output of commands. Failures throw a std::system_error that names the file.
#pragma once

#include "base/bytes.h"

namespace blockrelay {

/// Keeps any other file from taking the number of a closed standard descriptor, and thereby the
/// program's output. Using that descriptor still fails. Precedes the creation of any thread.
void reserve_standard_descriptors();

/// The path "-" is standard input. Throws InputError beyond max_bytes.
SharedBytes read_input_file(const std::string& path, std::size_t max_bytes);

/// Writes and flushes text.
void write_standard_output(std::string_view text);
/// Writes the concatenation of parts. The path "-" is standard output. A regular file is replaced
/// atomically and synced, because its old or new contents may be the only copy of a block.
void write_output_file(const std::string& path, std::initializer_list<ByteSpan> parts);

}  // namespace blockrelay
