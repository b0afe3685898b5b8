// Diagnostic logging. Messages are discarded until the process installs a sink, so the client
// library never prints.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <string_view>
#include <utility>

namespace rostrum {

enum class LogLevel { kInfo, kWarning, kError };

// Must be thread-safe.
using LogSink = void (*)(LogLevel level, std::string_view message);

inline std::atomic<LogSink> log_sink = nullptr;

// Format text that users supply with "{:?}", which escapes control characters.
template <typename... Args>
void Log(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
  if (const LogSink sink = log_sink) sink(level, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace rostrum
