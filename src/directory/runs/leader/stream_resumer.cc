#include "directory/runs/leader/stream_resumer.h"

#include <array>
#include <chrono>
#include <cstdint>
#include <deque>

namespace rostrum {
namespace {

constexpr size_t kUnpacedStreamCount = 64;
// Times the number of shards, so that all new leaders together resume 1,000 streams per second.
constexpr Duration kResumeIntervalPerShard = std::chrono::milliseconds(1);
constexpr int kRecentChangeFailureTimeouts = 10;

enum class ResumePriority : uint8_t { kChanging, kRecent, kPending, kIdle };

ResumePriority GetResumePriority(const LeaderContext& context, const StreamRuns& runs) {
  if (runs.decided_record.revision > runs.record.revision || runs.record.is_fenced ||
      runs.record.prepared_rollback) {
    return ResumePriority::kChanging;
  }
  const bool is_recent = context.state().time() - runs.record_time <
                         kRecentChangeFailureTimeouts * context.GetFailureTimeout();
  if (is_recent) return ResumePriority::kRecent;
  return runs.pending_steps.empty() ? ResumePriority::kIdle : ResumePriority::kPending;
}

}  // namespace

Task<> ResumeStreams(const LeaderContext& context, bool (*filter)(const StreamRuns&),
                     std::function<void(const std::string&)> resume) {
  const RunTable::StreamMap& streams = context.state().runs().streams();
  std::array<std::deque<std::string>, ToInteger(ResumePriority::kIdle) + 1> queues;
  size_t visit_count = 0;
  for (auto entry = streams.begin(); entry != streams.end();) {
    if (filter(entry->second))
      queues[ToInteger(GetResumePriority(context, entry->second))].push_back(entry->first);
    if (++visit_count % kScanStepSize == 0) {
      const std::string last_stream = entry->first;
      co_await Sleep(context.loop(), Duration::zero());
      entry = streams.upper_bound(last_stream);
    } else {
      ++entry;
    }
  }
  size_t resumed_count = 0;
  for (std::deque<std::string>& queue : queues) {
    for (; !queue.empty(); queue.pop_front()) {
      if (++resumed_count > kUnpacedStreamCount) {
        co_await Sleep(context.loop(),
                       kResumeIntervalPerShard * std::ssize(context.state().map().shards));
      }
      resume(queue.front());
    }
  }
}

}  // namespace rostrum
