// Formats text for terminals.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace rostrum {

// Replaces control characters and invalid UTF-8 with escape sequences such as \n and \x1b, so that
// a name cannot move the cursor or forge a line.
std::string EscapeText(std::string_view text);

// Escapes each line of `message`, and writes it to standard error after the program's name.
void PrintError(std::string_view message);

using TableRow = std::vector<std::string>;

// Escapes the cells and aligns them in columns. Every row ends with a newline.
std::string FormatTable(std::vector<TableRow> rows);

// Joins the first few `items`, as in "n1, n2, n3 and 37 more".
std::string SummarizeList(const std::vector<std::string>& items);

}  // namespace rostrum
