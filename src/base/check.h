// Checks of preconditions and invariants. Input from a user, a file or a peer must never fail one:
// validate it first, and throw InputError.
#pragma once

namespace blockrelay {

/// Throws std::logic_error, which names the condition and its source location.
[[noreturn]] void throw_check_failure(const char* condition, const char* file_name,
                                      int line_number);

#ifdef BLOCKRELAY_DEBUG_CHECKS
constexpr bool kHasDebugChecks = true;
#else
constexpr bool kHasDebugChecks = false;
#endif

}  // namespace blockrelay

/// Runs in every build.
#define BLOCKRELAY_CHECK(...) \
  ((__VA_ARGS__) ? void()     \
                 : ::blockrelay::throw_check_failure(#__VA_ARGS__, __FILE_NAME__, __LINE__))

/// For the per-packet and per-transaction paths. Runs in the sanitizer and fuzzer builds.
#define BLOCKRELAY_DEBUG_CHECK(...) \
  (::blockrelay::kHasDebugChecks ? BLOCKRELAY_CHECK(__VA_ARGS__) : void())
