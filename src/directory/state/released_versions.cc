#include "directory/state/released_versions.h"

#include <algorithm>

#include "directory/state/version_scan.h"

namespace rostrum {
namespace {

// True if `options` may retire the version without a further put or acknowledgement.
bool MayRetireAfterCreation(const ShardState& state, VersionId id, StreamOptions options) {
  const VersionRow& row = state.catalog().GetVersion(id);
  // The stream has no floor yet, so the caller compares the steps of all shards.
  if (options.keep_steps && row.step_state == StepState::kAbsent) return false;
  options.keep_steps.reset();
  options.min_age.reset();
  return !HasRetentionCondition(options) ||
         state.retention().AllowsRetirement(id, options, state.time());
}

}  // namespace

std::optional<StreamOptions> FindRemovedRetention(const StreamOptions& options,
                                                  const StreamOptions& new_options) {
  if (!HasRetentionCondition(new_options)) return std::nullopt;
  if (!HasRetentionCondition(options)) return options;
  StreamOptions removed = options;
  std::erase_if(removed.until_consumed, [&](const std::string& group) {
    return std::ranges::count(new_options.until_consumed, group) > 0;
  });
  if (new_options.keep_last) removed.keep_last.reset();
  if (new_options.keep_steps) removed.keep_steps.reset();
  if (new_options.min_age) removed.min_age.reset();
  return HasRetentionCondition(removed) ? std::optional(removed) : std::nullopt;
}

ReleasedVersionCount CountReleasedVersions(const ShardState& state,
                                           const CountReleasedVersionsRequest& request) {
  const auto removed = FindRemovedRetention(request.options, request.new_options);
  if (!removed) return {};
  ReleasedVersionCount reply{.next_cursor = request.cursor};
  size_t budget = 8 * kScanStepSize;  // Reading a version is cheaper than changing it.
  const auto count_version = [&](VersionId id) {
    const bool is_released = request.is_creation
                                 ? MayRetireAfterCreation(state, id, request.new_options)
                                 : !state.retention().AllowsRetirement(id, *removed, state.time());
    if (is_released) ++reply.version_count;
    const VersionRow& row = state.catalog().GetVersion(id);
    if (!request.is_creation || !request.new_options.keep_steps ||
        row.step_state == StepState::kAbsent)
      return;
    reply.AddStep(row.step, *request.new_options.keep_steps);
    if (is_released) reply.min_counted_step = std::min(reply.min_counted_step, row.step);
  };
  if (ScanVersions(state.catalog(), request.stream + "/*", *reply.next_cursor, budget,
                   count_version)) {
    reply.next_cursor.reset();
  }
  return reply;
}

}  // namespace rostrum
