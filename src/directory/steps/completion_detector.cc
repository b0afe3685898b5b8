#include "directory/steps/completion_detector.h"

#include <algorithm>
#include <utility>

namespace rostrum {

bool CompletionDetector::IsExpired(const WatchedStream& stream) const {
  return context_.loop().HasPassed(stream.read_time + context_.GetFailureTimeout());
}

void CompletionDetector::RecordReader(const std::string& stream) {
  if (context_.state().runs().GetStream(stream).record.run.id == 0) return;
  EventLoop& loop = context_.loop();
  streams_[stream].read_time = loop.GetTime();
  if (!loop.HasPassed(next_removal_time_)) return;
  next_removal_time_ = loop.MakeDeadline(context_.GetFailureTimeout());
  std::erase_if(streams_, [this](const auto& entry) {
    return !entry.second.is_reporting && IsExpired(entry.second);
  });
}

void CompletionDetector::OnCommitApplied(std::string_view stream, int64_t step) {
  const auto entry = streams_.find(stream);
  if (entry == streams_.end() || IsExpired(entry->second)) return;
  const StreamRuns& runs = context_.state().runs().GetStream(entry->first);
  const auto count = runs.pending_steps.find(step);
  // From the run's third step on, only the shard's last name of a step passes this.
  if (count == runs.pending_steps.end() ||
      count->second < runs.name_statistics.recurring_name_count)
    return;
  WatchedStream& watched = entry->second;
  watched.unreported_step = step;
  if (!std::exchange(watched.is_reporting, true)) tasks_.Spawn(SendReports(entry->first, watched));
}

Task<> CompletionDetector::SendReports(std::string stream, WatchedStream& watched) {
  EventLoop& loop = context_.loop();
  co_await Sleep(loop, Duration::zero());  // Further entries may be applied with this one.
  while (const std::optional<int64_t> step = std::exchange(watched.unreported_step, std::nullopt)) {
    const StreamRuns& runs = context_.state().runs().GetStream(stream);
    const auto count = runs.pending_steps.find(*step);
    if (count == runs.pending_steps.end()) continue;
    const ReportStepCountRequest report{.shard = context_.state().map().GetShard(stream),
                                        .stream = stream,
                                        .source_shard = context_.shard(),
                                        .run = runs.record.run.id,
                                        .step = *step,
                                        .name_count = count->second};
    const TimePoint deadline = loop.MakeDeadline(context_.GetRetryDelay());
    std::ignore = co_await leaders_.Call(report.shard, report, deadline);
  }
  watched.is_reporting = false;
}

bool CompletionDetector::AddCount(const ReportStepCountRequest& report) {
  constexpr size_t kMaxStepCount = 64;
  const auto entry = streams_.find(report.stream);
  const RunRecord& record = context_.state().runs().GetStream(report.stream).record;
  if (entry == streams_.end() || report.run != record.run.id) return false;
  auto& counts = entry->second.counts;
  if (std::exchange(entry->second.run, report.run) != report.run) counts.clear();
  counts.erase(counts.begin(), counts.upper_bound(record.newest_complete_step.value_or(kMinStep)));
  std::map<RaftGroupId, uint64_t>& step_counts = counts[report.step];
  step_counts[report.source_shard] = report.name_count;
  uint64_t name_count = 0;
  for (const auto& [shard, count] : step_counts) name_count += count;
  if (counts.size() > kMaxStepCount) counts.erase(std::prev(counts.end()));
  return name_count >= record.run.GetRequiredNameCount();
}

}  // namespace rostrum
