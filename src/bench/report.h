#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "console/text.h"
#include "rostrum/status.h"

namespace rostrum {

nlohmann::ordered_json ConvertToJson(std::optional<double> number);

// The figures of a benchmark run. Each has a `key` for JSON and a `label` for the table. In JSON, a
// figure without samples is null and an infinite one is the string "inf".
class Report {
 public:
  Report(const std::string& benchmark, const nlohmann::json& configuration);

  void AddCount(const std::string& key, const std::string& label, uint64_t count);
  void AddBytes(const std::string& key, const std::string& label, uint64_t byte_count);
  void AddSeconds(const std::string& key, const std::string& label, std::optional<double> seconds);
  void AddNumber(const std::string& key, const std::string& label, std::optional<double> number);
  // Adds the count, p50, p99 and maximum of times in seconds.
  void AddDistribution(const std::string& key, const std::string& label,
                       const std::vector<double>& samples);
  // Adds figures that the text shows as a table of their own.
  void AddTable(const std::string& key, nlohmann::ordered_json value, std::vector<TableRow> rows);
  // Marks the run as invalid.
  void AddViolation(const std::string& description);

  const nlohmann::ordered_json& json() const { return json_; }
  // Prints to standard output. Fails with kLost if the run has a violation.
  Status Print(bool as_json) const;

 private:
  nlohmann::ordered_json json_;
  std::vector<TableRow> rows_;
  std::string tables_;
  std::vector<std::string> violations_;
};

}  // namespace rostrum
