#include "protocol/stream_messages.h"

namespace rostrum {

std::optional<std::string> GetIntendedGlob(std::string_view pattern) {
  if (pattern.ends_with('*')) return std::nullopt;
  const std::string text(pattern);
  const size_t separator_index = text.find('/');
  if (separator_index == std::string::npos) return text + "/*";
  if (text.ends_with('/')) return text + '*';
  // A brace expansion, a format placeholder or a regular expression.
  for (const std::string_view placeholder : {"{", "%d", ".+", "\\d"}) {
    const size_t index = text.find(placeholder, separator_index);
    if (index != std::string::npos) return text.substr(0, index) + "[!" + placeholder[0] + "]*";
  }
  if (text.find_first_of("?[", separator_index) == std::string::npos) return std::nullopt;
  return text.ends_with("]+") ? text.substr(0, text.size() - 1) + '*' : text;
}

}  // namespace rostrum
