# Inlines the style sheet and the scripts in the page, and the page in a C++ string.
file(READ report.css report_style)
file(READ charts.js charts_script)
file(READ report.js report_script)
file(READ report.html.in report_page)
string(CONFIGURE "${report_page}" report_page @ONLY)
configure_file(report_template.h.in report_template.h @ONLY)
set_property(DIRECTORY APPEND
  PROPERTY CMAKE_CONFIGURE_DEPENDS report.css charts.js report.js report.html.in)

add_blockrelay_library(html)
target_include_directories(blockrelay_html PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
