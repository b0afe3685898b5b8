#include "node/node_log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/log.h"

namespace rostrum {

void InstallNodeLog(const std::string& node_name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(node_name));
  log_sink = [](LogLevel level, std::string_view message) {
    constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
    spdlog::log(kLevels[static_cast<size_t>(level)], message);
  };
}

}  // namespace rostrum
