#include "directory/runs/leader/run_service.h"

#include <algorithm>
#include <iterator>
#include <variant>

#include "directory/runs/state/run_problems.h"
#include "protocol/names.h"

namespace rostrum {

Task<Result<EmptyReply>> RunService::Serve(ReportStepsRequest request) {
  coordinator_.ScheduleUpdate(request.stream);
  co_return EmptyReply{};
}

std::vector<std::string> RunService::ListProblems() const {
  std::vector<std::string> problems = ListRunProblems(context_.state(), context_.GetLogTime());
  std::ranges::move(coordinator_.ListMissingNames(), std::back_inserter(problems));
  return problems;
}

void RunService::OnCommandApplied(const ShardCommand& command) {
  participant_.RecordRetirements();
  if (const auto* commit = std::get_if<CommitRequest>(&command)) {
    // A refused commit is reported too: a shard that has lost its record receives it again.
    if (commit->metadata.run == 0) return;
    const std::string_view stream = GetStreamName(commit->object.name);
    participant_.ScheduleReport(stream);
    if (commit->metadata.step) steps_.OnCommitApplied(stream, *commit->metadata.step);
  } else if (const auto* applied = std::get_if<ApplyRunRecordCommand>(&command)) {
    floor_sweeper_.OnRecordApplied(applied->stream);
    steps_.WakeReaders(applied->stream);
  } else if (const auto* restore = std::get_if<RestoreRunsRequest>(&command)) {
    floor_sweeper_.OnRecordApplied(restore->stream);
    if (IsHomeShard(restore->stream)) coordinator_.ScheduleUpdate(restore->stream);
  } else if (const auto* update = std::get_if<UpdateMapCommand>(&command)) {
    for (const auto& [stream, entry] : update->streams) {
      if (IsHomeShard(stream)) {
        coordinator_.ScheduleUpdate(stream);
      } else {
        coordinator_.ForgetStream(stream);
      }
    }
  }
}

}  // namespace rostrum
