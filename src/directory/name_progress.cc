#include "directory/name_progress.h"

#include <algorithm>

namespace rostrum {
namespace {

bool MayBeLive(const Result<VersionRecord>& record) {
  const ErrorCode code = record.code();
  return code != ErrorCode::kNotFound && code != ErrorCode::kRetired && code != ErrorCode::kLost;
}

}  // namespace

uint64_t GetRequiredVersionCount(const StreamOptions& options) {
  const uint64_t count = std::max(options.keep_steps.value_or(0), options.keep_last.value_or(0));
  return std::min<uint64_t>(count, UINT32_MAX) + 2;
}

Task<bool> MayHaveLiveVersions(LeaderClient& leaders, const VersionRecord& latest, uint64_t count,
                               TimePoint deadline) {
  if (latest.version < count) co_return false;
  if (count <= 1) co_return true;
  LookupRequest lookup{.name = latest.object.name,
                       .selector = {.version = latest.version - count + 1}};
  const Result<VersionRecord> oldest = co_await leaders.CallShard(lookup, deadline);
  co_return MayBeLive(oldest);
}

Task<bool> IsNameAhead(LeaderClient& leaders, const std::string& name, const LeadCriteria& criteria,
                       TimePoint deadline) {
  LookupRequest lookup{.name = name};
  const Result<VersionRecord> latest = co_await leaders.CallShard(lookup, deadline);
  if (!latest.ok()) co_return MayBeLive(latest);
  if (latest->metadata.step <= criteria.newest_complete_step) co_return false;
  bool has_count = co_await MayHaveLiveVersions(leaders, *latest, criteria.min_count, deadline);
  if (!has_count) co_return false;
  has_count = co_await MayHaveLiveVersions(leaders, *latest, criteria.typical_count_end, deadline);
  if (has_count) co_return true;
  has_count =
      co_await MayHaveLiveVersions(leaders, *latest, criteria.typical_count_start, deadline);
  co_return !has_count;
}

}  // namespace rostrum
