#include "testnet/html/html_report.h"

#include "report_template.h"

namespace blockrelay::testnet {

std::string format_html_report(std::string_view report_json) {
  constexpr std::string_view kPlaceholder = "{{report_json}}";
  const std::size_t placeholder_offset = kReportTemplate.find(kPlaceholder);
  std::string page(kReportTemplate.substr(0, placeholder_offset));
  for (const char character : report_json) {
    // Only '<' can start a sequence that ends a script element, and JSON has it only in strings.
    if (character == '<') {
      page += "\\u003c";
    } else {
      page += character;
    }
  }
  page += kReportTemplate.substr(placeholder_offset + kPlaceholder.size());
  return page;
}

}  // namespace blockrelay::testnet
