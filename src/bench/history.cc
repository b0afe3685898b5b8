#include "bench/history.h"

#include <fcntl.h>

#include <ctime>
#include <fstream>

#include "base/errors.h"
#include "base/file.h"
#include "console/text.h"

namespace rostrum {
namespace {

constexpr std::string_view kFileExtension = ".jsonl";

// The schema: each field with its JSON key.
template <typename Record, typename Visitor>
void VisitFields(Record& record, Visitor visit) {
  visit("operation", record.operation);
  visit("process", record.process);
  visit("id", record.id);
  visit("call_ns", record.call_time);
  visit("return_ns", record.return_time);
  visit("result", record.result);
  visit("message", record.message);
  visit("cpu_ns", record.cpu_time);
  visit("name", record.name);
  visit("group", record.group);
  visit("subscription", record.subscription);
  visit("kind", record.kind);
  visit("version", record.version);
  visit("last_version", record.last_version);
  visit("step", record.step);
  visit("size", record.size);
  visit("checksum", record.checksum);
  visit("due_ns", record.due_time);
  visit("details", record.details);
}

}  // namespace

Duration ReadCpuClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::Create(const std::filesystem::path& directory,
                                                             const std::string& process) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  Result<FileDescriptor> file = OpenFile(directory / fmt::format("{}{}", process, kFileExtension),
                                         O_WRONLY | O_CREAT | O_EXCL | O_APPEND);
  ROSTRUM_RETURN_IF_ERROR(file);
  return std::make_unique<HistoryWriter>(std::move(*file), process);
}

void HistoryWriter::StampCall(HistoryRecord& record) {
  record.process = process_;
  record.id = ++record_count_;
  record.call_time = GetWallTime();
}

void HistoryWriter::RecordCall(HistoryRecord& record) {
  StampCall(record);
  WriteRecord(record);
}

void HistoryWriter::RecordReturn(HistoryRecord& record, const Status& status) {
  record.return_time = GetWallTime();
  record.result = GetErrorName(status.code());
  record.message = status.message();
  record.cpu_time = ReadCpuClock(CLOCK_PROCESS_CPUTIME_ID) - Duration(excluded_cpu_nanoseconds_);
  WriteRecord(record);
}

void HistoryWriter::RecordNote(HistoryRecord record, const Status& status) {
  StampCall(record);
  RecordReturn(record, status);
}

void HistoryWriter::WriteRecord(const HistoryRecord& record) const {
  nlohmann::ordered_json object;
  VisitFields(record, [&]<typename Field>(const char* key, const Field& field) {
    if (field != Field()) object[key] = nlohmann::json(field);
  });
  const std::string line = object.dump() + '\n';
  if (write(file_.get(), line.data(), line.size()) == std::ssize(line)) return;
  // A run with an incomplete history cannot be checked.
  PrintError(MakeSystemError("append to the history of " + process_).message());
  std::_Exit(EXIT_FAILURE);
}

Status HistoryReader::ReadNewRecords() {
  for (const std::filesystem::path& directory : directories_) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      const std::string file_name = entry.path().filename();
      if (file_name.starts_with(process_prefix_) && file_name.ends_with(kFileExtension)) {
        ROSTRUM_RETURN_IF_ERROR(ReadNewLines(entry));
      }
    }
    if (error) {
      return MakeError(ErrorCode::kIoError, "list {}: {}", directory.string(), error.message());
    }
  }
  return {};
}

Status HistoryReader::ReadNewLines(const std::filesystem::path& path) {
  std::streamoff& offset = offsets_[path];
  std::ifstream file(path);
  if (!file.seekg(offset)) return MakeSystemError("read " + path.string());
  for (std::string line; std::getline(file, line).good(); offset += std::ssize(line) + 1) {
    HistoryRecord record;
    try {
      const auto object = nlohmann::json::parse(line);
      VisitFields(record, [&](const char* key, auto& field) {
        if (const auto value = object.find(key); value != object.end()) value->get_to(field);
      });
    } catch (const nlohmann::json::exception& error) {
      return MakeError(ErrorCode::kCorruption, "{} at offset {}: {}", path.string(), offset,
                       error.what());
    }
    std::pair key(record.process, record.id);
    if (const auto pending = pending_indexes_.extract(key)) {
      records_[pending.mapped()] = std::move(record);
      continue;
    }
    if (record.result.empty()) pending_indexes_.emplace(std::move(key), records_.size());
    records_.push_back(std::move(record));
  }
  return {};
}

}  // namespace rostrum
