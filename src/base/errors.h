// Constructs and propagates errors, and asserts invariants.
#pragma once

#include <fmt/core.h>

#include <string_view>
#include <utility>

#include "rostrum/status.h"

namespace rostrum {

template <typename... Args>
Status MakeError(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return {code, fmt::format(format, std::forward<Args>(args)...)};
}

// Returns kIoError with `operation` and the description of the current errno.
Status MakeSystemError(std::string_view operation);

// Returns the snake_case name of `code`, such as "not_found".
std::string_view GetErrorName(ErrorCode code);

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace rostrum

// Asserts an invariant, in release builds too. Never use it on input from a client, peer or disk.
#define ROSTRUM_CHECK(condition) \
  ((condition) ? void() : ::rostrum::AbortOnFailedCheck(#condition, __FILE__, __LINE__))

// Return the error of a Status or Result expression from a function or a coroutine.
#define ROSTRUM_RETURN_IF_ERROR(...) ROSTRUM_PROPAGATE_ERROR(return, __VA_ARGS__)
#define ROSTRUM_CO_RETURN_IF_ERROR(...) ROSTRUM_PROPAGATE_ERROR(co_return, __VA_ARGS__)
#define ROSTRUM_PROPAGATE_ERROR(return_keyword, ...)                  \
  do {                                                                \
    const auto& checked_result = (__VA_ARGS__);                       \
    if (!checked_result.ok()) return_keyword checked_result.status(); \
  } while (false)
