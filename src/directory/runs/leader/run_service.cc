#include "directory/runs/leader/run_service.h"

#include <variant>

#include "protocol/names.h"

namespace rostrum {

Task<Result<EmptyReply>> RunService::Serve(ReportStepsRequest request) {
  coordinator_.ScheduleUpdate(request.stream);
  co_return EmptyReply{};
}

void RunService::OnCommandApplied(const ShardCommand& command) {
  if (const auto* commit = std::get_if<CommitRequest>(&command)) {
    // A refused commit is reported too: a shard that has lost its record receives it again.
    if (commit->metadata.run != 0) participant_.ScheduleReport(GetStreamName(commit->object.name));
  } else if (const auto* applied = std::get_if<ApplyRunRecordCommand>(&command)) {
    floor_sweeper_.OnRecordApplied(applied->stream);
    steps_.WakeReaders(applied->stream);
  } else if (const auto* restore = std::get_if<RestoreRunsRequest>(&command)) {
    floor_sweeper_.OnRecordApplied(restore->stream);
    if (IsHomeShard(restore->stream)) coordinator_.ScheduleUpdate(restore->stream);
  } else if (const auto* update = std::get_if<UpdateMapCommand>(&command)) {
    for (const auto& [stream, entry] : update->streams) {
      if (IsHomeShard(stream)) coordinator_.ScheduleUpdate(stream);
    }
  }
}

}  // namespace rostrum
