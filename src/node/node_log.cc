#include "node/node_log.h"

#include <spdlog/async.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <array>
#include <optional>
#include <tuple>

#include "base/log.h"
#include "node/log_file.h"

namespace rostrum {
namespace {

constexpr size_t kMaxQueuedMessageCount = 1024;

std::optional<LogFile> log_file;

// spdlog's rotating sink writes to a null file after a failed rotation.
class NodeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (log_file) return log_file->AppendText({line.data(), line.size()});
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
  }

  void flush_() override {}
};

}  // namespace

Status OpenNodeLogFile(const std::filesystem::path& path) {
  Result<LogFile> file = LogFile::Open(path);
  if (file.ok()) log_file = std::move(*file);
  return file.status();
}

NodeLog::NodeLog(const std::string& node_name) {
  spdlog::init_thread_pool(kMaxQueuedMessageCount, /*thread_count=*/1,
                           [] { pthread_setname_np(pthread_self(), "log"); });
  spdlog::set_default_logger(spdlog::create_async_nb<NodeSink>(node_name));
  log_sink = [](LogLevel level, std::string_view message) {
    constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err};
    spdlog::log(kLevels[static_cast<size_t>(level)], message);
  };
}

NodeLog::~NodeLog() {
  log_sink = nullptr;
  // The logger must outlive the thread: ThreadSanitizer cannot see libspdlog's reference counts.
  const auto logger = spdlog::default_logger();
  spdlog::shutdown();
}

}  // namespace rostrum
