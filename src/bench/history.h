// The record of a benchmark run: one JSON Lines file per process. See docs/formats/history.md.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

// Durations appear in JSON as nanoseconds.
// NOLINTBEGIN(readability-identifier-naming): the names are the library's customization points.
template <>
struct nlohmann::adl_serializer<rostrum::Duration> {
  static void to_json(json& value, rostrum::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, rostrum::Duration& duration) {
    duration = rostrum::Duration(value.get<int64_t>());
  }
};
// NOLINTEND(readability-identifier-naming)

namespace rostrum {

// The `version` of a "configure" record.
inline constexpr Version kHistoryFormatVersion = 1;

// Time since the Unix epoch, which processes and hosts can compare.
using WallTime = Duration;

inline WallTime GetWallTime() { return std::chrono::system_clock::now().time_since_epoch(); }

// One client call, or one note about the run. Unused fields keep their default values.
struct HistoryRecord {
  std::string operation;
  std::string process;
  uint64_t id = 0;  // Increases within `process` in call order.
  WallTime call_time{};
  WallTime return_time{};
  std::string result;  // "ok" or an error name. Empty if the call never returned.
  std::string message;
  Duration cpu_time{};

  std::string name;
  std::string group;
  uint64_t subscription = 0;  // The id of the subscribe call.
  std::string kind;
  Version version = 0;
  Version last_version = 0;
  int64_t step = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
  WallTime due_time{};
  nlohmann::json details;

  bool IsOk() const { return result == "ok"; }
  // True if this call, or an earlier attempt of it, is known to have taken effect.
  bool IsCommitted() const { return IsOk() || result == "already_exists"; }
};

// Appends to one process's file. Each record is one unbuffered write, so it survives SIGKILL.
// Thread-safe.
class HistoryWriter {
 public:
  static Result<std::unique_ptr<HistoryWriter>> Create(const std::filesystem::path& directory,
                                                       const std::string& process);
  HistoryWriter(FileDescriptor file, std::string process)
      : file_(std::move(file)), process_(std::move(process)) {}

  // Sets the record's process, id and call time, and writes it as a pending call.
  void RecordCall(HistoryRecord& record);
  // Sets the record's result, return time and CPU time, and writes it again.
  void RecordReturn(HistoryRecord& record, const Status& status);
  // Writes a record whose call and return coincide.
  void RecordNote(HistoryRecord record, const Status& status = {});

  // Leaves the benchmark's own work out of the recorded CPU time.
  void ExcludeCpuTime(Duration cpu_time) { excluded_cpu_nanoseconds_ += cpu_time.count(); }

 private:
  void StampCall(HistoryRecord& record);
  void WriteRecord(const HistoryRecord& record) const;

  FileDescriptor file_;
  std::string process_;
  std::atomic<uint64_t> record_count_ = 0;
  std::atomic<int64_t> excluded_cpu_nanoseconds_ = 0;
};

// Merges the history files of some directories, also while they grow.
class HistoryReader {
 public:
  // Reads only the processes whose name starts with `process_prefix`.
  explicit HistoryReader(std::vector<std::filesystem::path> directories,
                         std::string process_prefix = {})
      : directories_(std::move(directories)), process_prefix_(std::move(process_prefix)) {}

  // Reads the complete lines that were appended since the previous call.
  Status ReadNewRecords();
  // One record per call. Each process's records are in the order in which they were first written.
  const std::vector<HistoryRecord>& records() const { return records_; }

 private:
  Status ReadNewLines(const std::filesystem::path& path);

  std::vector<std::filesystem::path> directories_;
  std::string process_prefix_;
  std::map<std::filesystem::path, std::streamoff> offsets_;
  std::vector<HistoryRecord> records_;
  std::map<std::pair<std::string, uint64_t>, size_t> pending_indexes_;
};

// `clock` is CLOCK_PROCESS_CPUTIME_ID or CLOCK_THREAD_CPUTIME_ID.
Duration ReadCpuClock(clockid_t clock);

}  // namespace rostrum
