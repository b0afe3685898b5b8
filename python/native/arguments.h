// Converts Python arguments. A failure raises InvalidArgumentError with the parameter and value.
#pragma once

#include <fmt/core.h>

#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "blocking_call.h"

namespace rostrum::python {

[[noreturn]] void RaiseInvalidArgument(const char* parameter, nb::handle value,
                                       std::string_view expected);

// The result is valid while `value` is alive.
std::string_view ToText(const char* parameter, nb::handle value);
// Accepts one string or an iterable of strings.
std::vector<std::string> ToTextList(const char* parameter, nb::handle value);
// Accepts seconds.
std::optional<Duration> ToOptionalDuration(const char* parameter, nb::handle value);

inline Duration ToTimeout(nb::handle value) {
  return ToOptionalDuration("timeout", value).value_or(kNoTimeout);
}

template <typename Integer>
Integer ToNumber(const char* parameter, nb::handle value) {
  Integer number = 0;
  if (PyIndex_Check(value.ptr()) != 0 && nb::try_cast(value, number)) return number;
  RaiseInvalidArgument(parameter, value,
                       fmt::format("an integer from {} to {}", std::numeric_limits<Integer>::min(),
                                   std::numeric_limits<Integer>::max()));
}

template <typename Integer>
std::optional<Integer> ToOptionalNumber(const char* parameter, nb::handle value) {
  return value.is_none() ? std::nullopt : std::optional(ToNumber<Integer>(parameter, value));
}

// Returns the enumerator 0 for the string `first`, and 1 for `second`.
template <typename Enum>
Enum ToEnum(const char* parameter, nb::handle value, std::string_view first,
            std::string_view second) {
  const std::string_view text = ToText(parameter, value);
  if (text == first || text == second) return static_cast<Enum>(text == second);
  RaiseInvalidArgument(parameter, value, fmt::format("{:?} or {:?}", first, second));
}

}  // namespace rostrum::python
