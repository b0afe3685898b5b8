#include "directory/runs/leader/floor_sweeper.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace rostrum {
namespace {

// The number of versions and names per log entry.
constexpr size_t kSliceSize = 512;

// Lists the versions of a stream's steps in [first_step, end_step), while log entries apply.
class StepScan {
 public:
  StepScan(const Catalog& catalog, const StepIndex& index, const std::string& stream,
           int64_t first_step, int64_t end_step)
      : catalog_(catalog),
        index_(index),
        stream_(stream),
        first_step_(first_step),
        end_step_(end_step),
        next_step_(first_step),
        unindexed_end_step_(end_step) {}

  // Returns no version at the end.
  std::vector<VersionId> ListNextVersions() {
    std::vector<VersionId> ids;
    if (&index_ == &catalog_.steps()) AppendUnindexedVersions(ids);
    const StepIndex::StepMap& steps = index_.GetSteps(stream_);
    for (auto entry = steps.lower_bound(next_step_); entry != steps.lower_bound(end_step_);
         ++entry) {
      const auto& [step, list] = *entry;
      if (std::exchange(next_step_, step) != step) next_id_ = {};
      for (const auto* id = std::ranges::lower_bound(list, next_id_); id != list.end(); ++id) {
        if (ids.size() == kSliceSize) return ids;
        ids.push_back(*id);
        next_id_ = GetSuccessor(*id);
      }
    }
    return ids;
  }

 private:
  // The StepIndex omits the name that equals the stream.
  void AppendUnindexedVersions(std::vector<VersionId>& ids) {
    const std::optional<NameId> name = catalog_.FindName(stream_);
    while (name && ids.size() < kSliceSize && unindexed_end_step_ > first_step_) {
      const auto versions = catalog_.GetVersionsByStep(*name, unindexed_end_step_ - 1);
      if (versions.empty()) return;
      ids.push_back(versions.back());
      unindexed_end_step_ = catalog_.GetVersion(versions.back()).step;
    }
  }

  const Catalog& catalog_;
  const StepIndex& index_;
  const std::string& stream_;
  int64_t first_step_;
  int64_t end_step_;
  int64_t next_step_;
  VersionId next_id_{};
  int64_t unindexed_end_step_;
};

}  // namespace

FloorSweeper::FloorSweeper(const LeaderContext& context) : context_(context) {
  // Only a declared stream can have `keep_steps`.
  for (const auto& [stream, entry] : context.state().map().streams) OnRecordApplied(stream);
}

void FloorSweeper::OnRecordApplied(const std::string& stream) {
  const RetentionFloor& floor = context_.state().runs().GetStream(stream).record.floor;
  if (floor == RetentionFloor() && !streams_.contains(stream)) return;
  Progress& progress = streams_[stream];
  // The previous floor stopped applying, so versions below it may have met their other conditions.
  const RetentionFloor previous = std::exchange(progress.floor, floor);
  if (previous.keep_steps != floor.keep_steps || previous.step > floor.step) {
    progress.unswept_step = kMinStep;
  }
  if (progress.unswept_step < floor.step && !std::exchange(progress.is_running, true)) {
    tasks_.Spawn(SweepStream(stream));
  }
}

Task<> FloorSweeper::SweepStream(std::string stream) {
  Progress& progress = streams_.at(stream);
  while (progress.unswept_step < progress.floor.step) {
    const int64_t first_step = std::exchange(progress.unswept_step, progress.floor.step);
    const int64_t end_step = progress.floor.step;
    const Catalog& catalog = context_.state().catalog();
    Status status = co_await SweepSteps(catalog.steps(), stream, first_step, end_step);
    if (status.ok())
      status = co_await SweepSteps(catalog.superseded_steps(), stream, first_step, end_step);
    if (status.ok()) continue;
    progress.unswept_step = std::min(progress.unswept_step, first_step);
    co_await Sleep(context_.loop(), context_.GetRetryDelay());
  }
  progress.is_running = false;
}

Task<Status> FloorSweeper::SweepSteps(const StepIndex& index, const std::string& stream,
                                      int64_t first_step, int64_t end_step) {
  const ShardState& state = context_.state();
  StepScan scan(state.catalog(), index, stream, first_step, end_step);
  while (true) {
    co_await Sleep(context_.loop(), Duration::zero());
    const std::vector<VersionId> ids = scan.ListNextVersions();
    if (ids.empty()) co_return Status();
    CheckRetentionCommand command;
    for (const VersionId id : ids) {
      if (!state.retention().AllowsRetirement(id, state.time())) continue;
      command.objects.push_back(state.catalog().GetVersion(id).object);
    }
    if (command.objects.empty()) continue;
    auto proposal = context_.Propose(std::move(command));
    ROSTRUM_CO_RETURN_IF_ERROR(co_await proposal);
  }
}

}  // namespace rostrum
