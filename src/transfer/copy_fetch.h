#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "transfer/source_set.h"

namespace rostrum {

// Divides the missing chunks of one copy among all paths of the Fetch calls that want them.
class CopyFetch : public std::enable_shared_from_this<CopyFetch>, private FetchPath::Listener {
 public:
  // The bytes that arrive and are not stored are added to `repeated_bytes` at the end.
  CopyFetch(const FetchServices& services, std::shared_ptr<Copy> copy,
            const std::vector<uint32_t>& indexes, uint64_t& repeated_bytes);
  ~CopyFetch() override;

  // Returns once every chunk is stored, or every source of `options` has failed.
  Task<Status> FetchFromSources(FetchOptions options);

 private:
  void HandleBatchEnd() override { ReviewPaths(); }
  void HandleDuplicate(uint32_t index, VerifiedChunk chunk) override;
  void RecordReceivedBytes(uint64_t byte_count) override { received_bytes_ += byte_count; }
  uint64_t GetReceivedBytes() const override { return received_bytes_; }
  std::function<void()> MakeWakeCallback() override;

  Task<> ReviewPeriodically();
  void ReviewPaths();
  const std::vector<FetchPath*>& ListPaths();
  uint64_t CountUnreceivedBytes();
  double EstimateRemainingSeconds();
  void RequestBatches();
  void RequestDuplicates();
  Task<> StoreDuplicate(uint32_t index, VerifiedChunk chunk);

  const FetchServices& services_;
  const std::shared_ptr<Copy> copy_;
  uint64_t& repeated_bytes_;
  uint64_t received_bytes_ = 0;
  ChunkQueue queue_;
  std::list<SourceSet> source_sets_;
  std::vector<FetchPath*> paths_;  // The result of ListPaths.
  TaskGroup tasks_;
};

}  // namespace rostrum
