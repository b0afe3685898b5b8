#include "base/errors.h"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace rostrum {

Status MakeSystemError(std::string_view operation) {
  return MakeError(ErrorCode::kIoError, "{}: {}", operation, std::system_category().message(errno));
}

std::string_view GetErrorName(ErrorCode code) {
  static constexpr std::array kNames = {"ok",
                                        "not_found",
                                        "retired",
                                        "lost",
                                        "backpressure",
                                        "unavailable",
                                        "outcome_unknown",
                                        "already_exists",
                                        "stale_sequence",
                                        "invalid_argument",
                                        "permission_denied",
                                        "cancelled",
                                        "io_error",
                                        "corruption",
                                        "not_leader",
                                        "fenced"};
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

}  // namespace rostrum
