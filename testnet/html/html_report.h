// report.html, the graphical form of report.json.
#pragma once

#include <string>
#include <string_view>

namespace blockrelay::testnet {

/// Returns a self-contained page that embeds report_json, which must be valid JSON, and draws it in
/// the browser. No string in the report can be interpreted as markup.
std::string format_html_report(std::string_view report_json);

}  // namespace blockrelay::testnet
