#include "protocol/attribute_text.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <vector>

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// Well below the recursion limit of Python's parser.
constexpr int kMaxDepth = 200;

// Replaces each token that is neither a string nor punctuation with `convert(token)`.
template <typename Function>
std::string ConvertBareTokens(std::string_view text, Function convert) {
  constexpr std::string_view kDelimiters = "\"{}[],: \t\r\n";
  std::string result;
  while (!text.empty()) {
    size_t length = std::min(text.find_first_of(kDelimiters), text.size());
    if (length > 0) {
      result += convert(text.substr(0, length));
    } else {
      length = 1;
      if (text.front() == '"') {
        while (length < text.size() && text[length] != '"') length += text[length] == '\\' ? 2 : 1;
        length = std::min(length + 1, text.size());
      }
      result += text.substr(0, length);
    }
    text.remove_prefix(length);
  }
  return result;
}

std::string ReplaceNonFiniteNumbers(std::string_view text) {
  return ConvertBareTokens(text, [](std::string_view token) {
    return token == "NaN" || token == "Infinity" || token == "-Infinity" ? "0" : token;
  });
}

}  // namespace

Status ValidateAttributeText(std::string_view parameter, std::string_view text) {
  using Event = nlohmann::json::parse_event_t;
  const std::string standard_text = ReplaceNonFiniteNumbers(text);
  Status status;
  std::vector<std::set<std::string>> keys_by_depth;
  const auto check_element = [&](int depth, Event event, const nlohmann::json& value) {
    if (!status.ok()) return false;
    if (depth > kMaxDepth) {
      status = MakeError(ErrorCode::kInvalidArgument, "{} is nested deeper than {} levels",
                         parameter, kMaxDepth);
    } else if (event == Event::object_start) {
      keys_by_depth.emplace_back();
    } else if (event == Event::object_end) {
      keys_by_depth.pop_back();
    } else if (event == Event::key && !keys_by_depth.back().insert(value).second) {
      status = MakeError(ErrorCode::kInvalidArgument, "{} repeats the key {:?}", parameter,
                         value.get<std::string>());
    }
    return true;
  };
  const bool is_object =
      nlohmann::json::parse(standard_text, check_element, /*allow_exceptions=*/false).is_object();
  ROSTRUM_RETURN_IF_ERROR(status);
  // The parser skips a byte order mark, and stops at a NUL.
  if (is_object && !text.starts_with("\xEF") && text.find('\0') == std::string_view::npos)
    return {};
  return MakeError(ErrorCode::kInvalidArgument, "{} {:?} is not a JSON object", parameter, text);
}

Status ValidateStoredAttributes(std::string_view text) {
  const bool is_valid = !text.empty() && text.size() <= kMaxAttributeBytes &&
                        nlohmann::json::accept(ReplaceNonFiniteNumbers(text)) &&
                        text[text.find_first_not_of(" \t\r\n")] == '{';
  return is_valid ? Status() : ValidateAttributes(text);
}

std::string QuoteNumbers(std::string_view text, std::string_view prefix) {
  return ConvertBareTokens(text.substr(0, text.find('\0')), [&](std::string_view token) {
    const bool is_number = token != "true" && token != "false" && token != "null";
    return is_number ? fmt::format("\"{}{}\"", prefix, token) : std::string(token);
  });
}

}  // namespace rostrum
