// Whole-file input and output. Failures throw a std::system_error that names the path.
#pragma once

#include <string>

#include "base/bytes.h"

namespace blockrelay {

bool has_file(const std::string& path);
std::string get_parent_directory(const std::string& path);

/// Reads descriptor to its end. Throws InputError beyond max_bytes.
std::string read_descriptor(int descriptor, const std::string& path, std::size_t max_bytes);
std::string read_whole_file(const std::string& path, std::size_t max_bytes);
/// Omits a byte order mark.
std::string read_text_file(const std::string& path);

/// Creates path and its missing ancestors, and syncs their directory entries.
void create_durable_directory(const std::string& path);

/// Both functions create a file of mode 0600 atomically. create_durable_file fails if path exists.
void create_durable_file(const std::string& path, std::string_view contents);
void replace_file(const std::string& path, std::string_view contents);

/// Atomically and durably sets the contents of path to the concatenation of parts, and its mode.
void replace_durable_file(const std::string& path, std::initializer_list<ByteSpan> parts,
                          unsigned mode);

/// Creates or truncates path, writes contents and calls fsync. It is not atomic.
void write_synced_file(const std::string& path, ByteSpan contents);

}  // namespace blockrelay
