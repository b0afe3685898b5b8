#include "protocol/names.h"

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "base/errors.h"
#include "protocol/attribute_text.h"

namespace rostrum {
namespace {

bool IsUtf8WithoutNul(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* position = text.begin(); position != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == 0 || !utf::is_valid_codepoint(code_point)) return false;
  }
  return true;
}

Status ValidateText(std::string_view parameter, std::string_view text,
                    std::string_view forbidden_characters, size_t max_size = kMaxNameBytes) {
  if (text.empty() || text.size() > max_size) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has {} bytes; it must have 1 to {}",
                     parameter, text.size(), max_size);
  }
  if (!IsUtf8WithoutNul(text)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} must be UTF-8 text without NUL", parameter);
  }
  // string_view::find_first_of would call memchr for each character of `text`.
  const size_t index = std::ranges::find_first_of(text, forbidden_characters) - text.begin();
  if (index < text.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} {:?} must not contain '{}' at index {}",
                     parameter, text, text[index], index);
  }
  if (text.starts_with('/')) {
    return MakeError(ErrorCode::kInvalidArgument, "{} {:?} must not start with '/'", parameter,
                     text);
  }
  return {};
}

}  // namespace

Status ValidateName(std::string_view name) { return ValidateText("name", name, "*"); }

Status ValidateStreamName(std::string_view stream) { return ValidateText("stream", stream, "*/"); }

Status ValidateGroupName(std::string_view group) { return ValidateText("group", group, ""); }

Status ValidateLabel(std::string_view parameter, std::string_view label) {
  return ValidateText(parameter, label, "", kMaxLabelBytes);
}

Status ValidateRecipeName(std::string_view recipe) { return ValidateText("recipe", recipe, ""); }

Status ValidatePattern(std::string_view pattern) {
  ROSTRUM_RETURN_IF_ERROR(ValidateText("pattern", pattern, ""));
  const size_t wildcard_index = pattern.find('*');
  if (wildcard_index == std::string_view::npos) return {};
  if (wildcard_index + 1 == pattern.size() && pattern.find('/') < wildcard_index) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "pattern {:?} must be a name, or a prefix within one stream that ends in '*', "
                   "such as \"snapshot/*\"",
                   pattern);
}

Status ValidateAttributes(std::string_view attributes) {
  return ValidateJsonObject("attrs", attributes);
}

Status ValidateJsonObject(std::string_view parameter, std::string_view text) {
  if (text.size() > kMaxAttributeBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has {} bytes as JSON; the limit is {}",
                     parameter, text.size(), kMaxAttributeBytes);
  }
  return text.empty() ? Status() : ValidateAttributeText(parameter, text);
}

}  // namespace rostrum
