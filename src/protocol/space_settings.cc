#include "protocol/space_settings.h"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <set>
#include <sstream>

#include "base/clock.h"
#include "base/errors.h"
#include "base/units.h"

namespace rostrum {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr uint32_t kMaxToleratedFailures = 7;
constexpr uint32_t kMaxShardCount = 256;
constexpr Duration kMinFailureTimeout = std::chrono::milliseconds(100);
constexpr Duration kMaxFailureTimeout = std::chrono::hours(1);
constexpr uint64_t kMinShardMemoryBytes = 64 * kKiB;
constexpr uint64_t kMaxShardMemoryBytes = 32 * kGiB;
constexpr std::array<std::string_view, 3> kFailureDomainNames = {"rack", "host", "node"};

std::string NormalizeText(std::string_view text) {
  return boost::to_lower_copy(boost::trim_copy(std::string(text)));
}

// Quoted and unquoted values mean the same.
std::string GetValueText(const toml::node& value) {
  if (const auto* text = value.as_string()) return NormalizeText(text->get());
  if (value.is_number()) return fmt::format("{}", value.value_or(HUGE_VAL));
  std::ostringstream stream;
  stream << toml::node_view(value);
  return stream.str();
}

Result<uint32_t> ParseCount(std::string_view key, std::string_view text) {
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end()) return count;
  return MakeError(ErrorCode::kInvalidArgument, "{} is {:?}; it must be a non-negative integer",
                   key, text);
}

Result<bool> ParseBoolean(std::string_view key, std::string_view text) {
  if (text == "true" || text == "false") return text == "true";
  return MakeError(ErrorCode::kInvalidArgument, "{} is {:?}; it must be true or false", key, text);
}

Result<Duration> ParseTimeout(std::string_view key, std::string_view text) {
  Result<Duration> timeout = ParseDuration(text);
  if (timeout.ok()) return timeout;
  return MakeError(timeout.code(), "{}: {}", key, timeout.status().message());
}

Status CheckFormatVersion(std::string_view text) {
  if (text == std::to_string(kFormatVersion)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "format_version is {:?}; this build reads {}", text,
                   kFormatVersion);
}

template <typename Field, typename Value>
Status AssignField(Field& field, const Result<Value>& value) {
  if (value.ok()) field = *value;
  return value.status();
}

Result<std::string> ParsePath(std::string_view key, const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  return MakeError(ErrorCode::kInvalidArgument, "{} is {}; it must be a path in quotes", key,
                   GetValueText(value));
}

Status ApplySetting(SpaceSettings& settings, std::string_view key, const toml::node& value) {
  if (key == "spill_dir") return AssignField(settings.spill_directory, ParsePath(key, value));
  const std::string text = GetValueText(value);
  if (key == "format_version") return CheckFormatVersion(text);
  if (key == "tolerated_failures") {
    return AssignField(settings.tolerated_failures, ParseCount(key, text));
  }
  if (key == "failure_timeout") {
    return AssignField(settings.failure_timeout, ParseTimeout(key, text));
  }
  if (key == "worker_timeout") return AssignField(settings.worker_timeout, ParseTimeout(key, text));
  if (key == "shard_memory") return AssignField(settings.shard_memory_bytes, ParseSize(text));
  if (key == "striped_relay") {
    return AssignField(settings.use_striped_relay, ParseBoolean(key, text));
  }
  if (key == "failure_domain") {
    return text == "auto" ? Status()
                          : AssignField(settings.failure_domain, ParseFailureDomain(text));
  }
  if (key == "shard_count") {
    return text == "auto" ? Status() : AssignField(settings.shard_count, ParseCount(key, text));
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "unknown setting {:?}; the settings are tolerated_failures, failure_domain, "
                   "shard_count, striped_relay, failure_timeout, worker_timeout, shard_memory and "
                   "spill_dir",
                   key);
}

Result<toml::table> ParseToml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"(line {}: {:?}; write each setting as key = "value")",
                     error.source().begin.line, error.description());
  }
}

// Earlier releases refuse the key, so it is omitted unless it is set.
std::string FormatSpillDirectory(const std::string& path) {
  if (path.empty()) return "";
  std::ostringstream stream;
  stream << "\n# The shared directory for spill files and saved logs. Each node reads it when it "
            "starts.\nspill_dir = "
         << toml::value(path) << "\n";
  return stream.str();
}

// The formatter alters text that is not UTF-8.
bool IsRepresentable(const std::string& spill_directory) {
  const Result<toml::table> table = ParseToml(FormatSpillDirectory(spill_directory));
  return table.ok() && (*table)["spill_dir"] == spill_directory;
}

}  // namespace

std::string_view GetFailureDomainName(FailureDomain domain) {
  const auto index = static_cast<size_t>(domain);
  return index < kFailureDomainNames.size() ? kFailureDomainNames[index] : "unknown";
}

Result<FailureDomain> ParseFailureDomain(std::string_view text) {
  const auto* name = std::ranges::find(kFailureDomainNames, NormalizeText(text));
  if (name != kFailureDomainNames.end()) {
    return static_cast<FailureDomain>(name - kFailureDomainNames.begin());
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "failure_domain is {:?}; it must be rack, host or node", text);
}

Status ValidateSettings(const SpaceSettings& settings) {
  if (settings.tolerated_failures > kMaxToleratedFailures) {
    return MakeError(ErrorCode::kInvalidArgument, "tolerated_failures is {}; it must be 0 to {}",
                     settings.tolerated_failures, kMaxToleratedFailures);
  }
  if (const uint32_t count = settings.shard_count.value_or(1);
      count < 1 || count > kMaxShardCount) {
    return MakeError(ErrorCode::kInvalidArgument, "shard_count is {}; it must be 1 to {}", count,
                     kMaxShardCount);
  }
  if (settings.failure_timeout < kMinFailureTimeout ||
      settings.failure_timeout > kMaxFailureTimeout) {
    return MakeError(ErrorCode::kInvalidArgument, "failure_timeout is {} s; it must be {} to {} s",
                     ToSeconds(settings.failure_timeout), ToSeconds(kMinFailureTimeout),
                     ToSeconds(kMaxFailureTimeout));
  }
  if (settings.shard_memory_bytes < kMinShardMemoryBytes ||
      settings.shard_memory_bytes > kMaxShardMemoryBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "shard_memory is {} bytes; it must be {} to {}",
                     settings.shard_memory_bytes, kMinShardMemoryBytes, kMaxShardMemoryBytes);
  }
  if (const std::string& path = settings.spill_directory;
      !path.empty() &&
      (!path.starts_with('/') || path.find('\0') != std::string::npos || !IsRepresentable(path))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "spill_dir is {:?}; it must be an absolute path in UTF-8", path);
  }
  return {};
}

std::string FormatSettings(const SpaceSettings& settings) {
  return fmt::format(
      R"(format_version = {}

# These three cannot change after `rostrum init`.
tolerated_failures = {}
failure_domain = "{}"  # "rack", "host", "node" or "auto"
shard_count = {}

# Simultaneous readers form fixed trees instead of a swarm. Each node reads it when it starts.
striped_relay = {}

# A node that is silent for this long is declared dead. Each node reads it when it starts.
failure_timeout = "{}s"

# A version that only its recipe can restore awaits a worker for this long before it is lost.
# Each node reads it when it starts.
worker_timeout = "{}s"

# The memory budget of each directory shard, in bytes. Each node reads it when it starts.
shard_memory = "{}"
{})",
      kFormatVersion, settings.tolerated_failures,
      settings.failure_domain ? GetFailureDomainName(*settings.failure_domain) : "auto",
      settings.shard_count ? std::to_string(*settings.shard_count) : R"("auto")",
      settings.use_striped_relay, ToSeconds(settings.failure_timeout),
      ToSeconds(settings.worker_timeout), settings.shard_memory_bytes,
      FormatSpillDirectory(settings.spill_directory));
}

Result<SpaceSettings> ParseSettings(std::string_view text) {
  const Result<toml::table> table = ParseToml(text);
  ROSTRUM_RETURN_IF_ERROR(table);
  SpaceSettings settings;
  std::set<std::string> keys;
  for (const auto& [typed_key, value] : *table) {
    std::string key = NormalizeText(typed_key.str());
    std::ranges::replace(key, '-', '_');
    const Status status = keys.insert(key).second
                              ? ApplySetting(settings, key, value)
                              : MakeError(ErrorCode::kInvalidArgument, "{} is set twice", key);
    if (!status.ok()) {
      return MakeError(status.code(), "line {}: {}", value.source().begin.line, status.message());
    }
  }
  // A truncated file must not yield the default protection level.
  if (!keys.contains("format_version")) {
    return MakeError(ErrorCode::kInvalidArgument, "the line \"format_version = {}\" is missing",
                     kFormatVersion);
  }
  ROSTRUM_RETURN_IF_ERROR(ValidateSettings(settings));
  return settings;
}

}  // namespace rostrum
