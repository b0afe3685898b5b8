// Switches between measured designs. docs/switches.md lists them; the defaults suit most uses.
#pragma once

#include <charconv>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace rostrum {

// Returns the environment variable `name` if it is an unsigned integer, otherwise `default_value`.
inline uint64_t GetTuningValue(const char* name, uint64_t default_value) {
  const char* variable = secure_getenv(name);
  const std::string_view text = variable == nullptr ? "" : variable;
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? value : default_value;
}

}  // namespace rostrum
