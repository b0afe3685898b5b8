#include "console/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cstdint>
#include <sstream>

namespace rostrum {
namespace {

// C0, DEL and C1 controls, line separators, and bidirectional overrides.
bool IsControlCharacter(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0) ||
         (code_point >= 0x2028 && code_point <= 0x202e) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

}  // namespace

std::string EscapeText(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string escaped;
  while (!text.empty()) {
    const auto* next = text.begin();
    const utf::code_point code_point = utf::utf_traits<char>::decode(next, text.end());
    if (utf::is_valid_codepoint(code_point) && !IsControlCharacter(code_point)) {
      escaped.append(text.begin(), next);
      text = {next, text.end()};
    } else {
      escaped += text[0] == '\n' ? "\\n" : fmt::format("\\x{:02x}", static_cast<uint8_t>(text[0]));
      text.remove_prefix(1);
    }
  }
  return escaped;
}

void PrintError(std::string_view message) {
  std::istringstream lines(fmt::format("rostrum: {}", message));
  std::string_view indentation;
  for (std::string line; std::getline(lines, line); indentation = "  ") {
    fmt::print(stderr, "{}{}\n", indentation, EscapeText(line));
  }
}

std::string FormatTable(std::vector<TableRow> rows) {
  std::vector<size_t> widths;
  for (TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = EscapeText(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string table;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      table += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    table.erase(table.find_last_not_of(' ') + 1);
    table += '\n';
  }
  return table;
}

std::string SummarizeList(const std::vector<std::string>& items) {
  constexpr int kMaxListedItems = 8;
  if (items.size() <= kMaxListedItems) return fmt::format("{}", fmt::join(items, ", "));
  return fmt::format("{} and {} more",
                     fmt::join(items.begin(), items.begin() + kMaxListedItems, ", "),
                     items.size() - kMaxListedItems);
}

}  // namespace rostrum
