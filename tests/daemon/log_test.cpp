#include "daemon/log_writer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace blockrelay {
namespace {

TEST(Log, LimitsEachMessageSeparatelyAndEscapesFields) {
  testing::internal::CaptureStderr();
  {
    const LogWriter writer(LogFormat::kText);
    Logger logger(writer.get_sink());
    for (int index = 0; index < 10'000; ++index) {
      logger.write_limited_log(LogSeverity::kWarning, "frequent message",
                               {{"reason", "first\nsecond"}});
    }
    logger.write_limited_log(LogSeverity::kWarning, "rare message", {});
  }
  const std::string text = testing::internal::GetCapturedStderr();
  EXPECT_LT(std::ranges::count(text, '\n'), 100);
  EXPECT_NE(text.find(R"(frequent message reason="first\nsecond")"), std::string::npos);
  EXPECT_NE(text.find("rare message"), std::string::npos);
}

}  // namespace
}  // namespace blockrelay
