#include "node/node_log.h"

#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/errors.h"
#include "base/file.h"
#include "base/log.h"

namespace rostrum {

Status OpenNodeLogFile(const std::string& node_name, const std::filesystem::path& path) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
  spdlog::file_event_handlers handlers;
  handlers.after_open = [](const spdlog::filename_t&, std::FILE* file) {
    fchmod(fileno(file), S_IRUSR | S_IWUSR);
    dup2(fileno(file), STDERR_FILENO);  // For the report of a fatal error.
  };
  try {
    spdlog::rotating_logger_mt(node_name, path, kMaxLogFileBytes, /*max_files=*/1,
                               /*rotate_on_open=*/false, handlers)
        ->flush_on(spdlog::level::info);
  } catch (const spdlog::spdlog_ex& error) {
    return {ErrorCode::kIoError, error.what()};
  }
  return {};
}

void InstallNodeLog(const std::string& node_name) {
  const std::shared_ptr<spdlog::logger> file_logger = spdlog::get(node_name);
  spdlog::set_default_logger(file_logger ? file_logger : spdlog::stderr_logger_mt(node_name));
  log_sink = [](LogLevel level, std::string_view message) {
    constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
    spdlog::log(kLevels[static_cast<size_t>(level)], message);
  };
}

}  // namespace rostrum
