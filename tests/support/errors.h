// Assertions about exceptions.
#pragma once

#include <string>

#include <gtest/gtest.h>

namespace blockrelay {

/// Succeeds if operation throws an Error whose message contains expected_text.
template <typename Error>
testing::AssertionResult throws_error(const auto& operation, const std::string& expected_text) {
  try {
    operation();
  } catch (const Error& error) {
    return testing::IsSubstring("expected_text", "message", expected_text, error.what());
  }
  return testing::AssertionFailure() << "expected an error that contains: " << expected_text;
}

}  // namespace blockrelay
