#include "store/reserve_usage_file.h"

#include "base/checksum.h"
#include "base/log.h"
#include "protocol/codec.h"

namespace rostrum {
namespace {

struct ReserveUsageRecord {
  Bytes body;  // The encoded ReserveUsages.
  uint64_t checksum = 0;
};

}  // namespace

ReserveUsages ReserveUsageFile::ReadUsages(Disk& disk) {
  const Result<Bytes> contents = disk.ReadReserveUsage();
  if (contents.code() == ErrorCode::kNotFound) return {};
  if (contents.ok()) {
    const auto record = Decode<ReserveUsageRecord>(*contents);
    if (record.ok() && record->checksum == ComputeChecksum(record->body)) {
      if (const auto usages = Decode<ReserveUsages>(record->body); usages.ok()) return *usages;
    }
  }
  Log(LogLevel::kWarning, "ignoring the stored usage of the next stage's reserve: {}",
      contents.ok() ? "it is damaged" : contents.status().message());
  return {};
}

void ReserveUsageFile::SetUsages(const ReserveUsages& usages) {
  usages_ = usages;
  if (usages_ != stored_usages_ && writer_.GetTaskCount() == 0) writer_.Spawn(WriteUsages());
}

Task<> ReserveUsageFile::WriteUsages() {
  constexpr Duration kWriteInterval = std::chrono::milliseconds(20);
  constexpr Duration kRetryInterval = std::chrono::seconds(1);
  while (usages_ != stored_usages_) {
    const ReserveUsages usages = usages_;
    ReserveUsageRecord record{Encode(usages)};
    record.checksum = ComputeChecksum(record.body);
    const DiskJob job{.io_class = IoClass::kMetadata,
                      .run = [contents = Encode(record)](Disk& disk) {
                        return disk.WriteReserveUsage(contents);
                      }};
    const Status status = co_await queue_.Run(job);
    if (status.ok()) stored_usages_ = usages;
    const Duration interval = status.ok() ? kWriteInterval : kRetryInterval;
    co_await Sleep(loop_, interval);
  }
}

}  // namespace rostrum
