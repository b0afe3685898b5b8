#include "bench/report.h"

#include <fmt/format.h>

#include <cmath>

#include "base/errors.h"
#include "base/units.h"
#include "bench/statistics.h"

namespace rostrum {
namespace {

std::string FormatSeconds(std::optional<double> seconds) {
  if (!seconds) return "-";
  if (std::isinf(*seconds)) return "infinite";
  return FormatDuration(std::chrono::round<Duration>(std::chrono::duration<double>(*seconds)));
}

}  // namespace

nlohmann::ordered_json ConvertToJson(std::optional<double> number) {
  if (!number) return nullptr;
  if (std::isinf(*number)) return "inf";
  return *number;
}

Report::Report(const std::string& benchmark, const nlohmann::json& configuration) {
  json_["benchmark"] = benchmark;
  json_["configuration"] = configuration;
  json_["violations"] = violations_;
}

void Report::AddCount(const std::string& key, const std::string& label, uint64_t count) {
  json_[key] = count;
  rows_.push_back({label, std::to_string(count)});
}

void Report::AddBytes(const std::string& key, const std::string& label, uint64_t byte_count) {
  json_[key] = byte_count;
  rows_.push_back({label, FormatSize(byte_count)});
}

void Report::AddSeconds(const std::string& key, const std::string& label,
                        std::optional<double> seconds) {
  json_[key] = ConvertToJson(seconds);
  rows_.push_back({label, FormatSeconds(seconds)});
}

void Report::AddNumber(const std::string& key, const std::string& label,
                       std::optional<double> number) {
  json_[key] = ConvertToJson(number);
  rows_.push_back({label, number ? fmt::format("{:.3f}", *number) : "-"});
}

void Report::AddDistribution(const std::string& key, const std::string& label,
                             const std::vector<double>& samples) {
  json_[key]["count"] = samples.size();
  std::string text;
  for (const auto& [name, percent] : {std::pair("p50", 50), {"p99", 99}, {"max", 100}}) {
    const std::optional<double> seconds = ComputePercentile(samples, percent);
    json_[key][name] = ConvertToJson(seconds);
    text += fmt::format("{} {}, ", name, FormatSeconds(seconds));
  }
  rows_.push_back({label, fmt::format("{}{} samples", text, samples.size())});
}

void Report::AddTable(const std::string& key, nlohmann::ordered_json value,
                      std::vector<TableRow> rows) {
  json_[key] = std::move(value);
  tables_ += FormatTable(std::move(rows)) + '\n';
}

void Report::AddViolation(const std::string& description) {
  violations_.push_back(description);
  json_["violations"] = violations_;
}

Status Report::Print(bool as_json) const {
  fmt::print("{}", as_json ? json_.dump(2) + '\n' : tables_ + FormatTable(rows_));
  std::ignore = std::fflush(stdout);
  if (violations_.empty()) return {};
  return MakeError(ErrorCode::kLost, "the run is invalid: {}", fmt::join(violations_, "; "));
}

}  // namespace rostrum
