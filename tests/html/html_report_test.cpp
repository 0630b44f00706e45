#include "testnet/html/html_report.h"

#include <gtest/gtest.h>

namespace blockrelay::testnet {
namespace {

TEST(HtmlReport, EscapesMarkupInEmbeddedJson) {
  const std::string page = format_html_report(R"(["</script><!-- {{report_json}}"])");
  const std::string expected = ">[\"\\u003c/script>\\u003c!-- {{report_json}}\"]</script>";
  EXPECT_NE(page.find(expected), std::string::npos);
}

}  // namespace
}  // namespace blockrelay::testnet
