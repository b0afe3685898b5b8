#include "node/session/worker_handlers.h"

#include <algorithm>

namespace rostrum {

WorkerHandlers::WorkerHandlers(SessionContext& context)
    : context_(context), handlers_(context.dispatcher) {
  handlers_.Register(this, &WorkerHandlers::ReportWorker);
}

Task<Result<WorkerInstruction>> WorkerHandlers::ReportWorker(session::ReportWorkerRequest request) {
  const TimePoint deadline = context_.loop.MakeDeadline(request.timeout);
  const WorkerReport& report = request.report;
  ReportWorkerRequest relayed{context_.view.map().GetShard(report.recipe), report};
  if (context_.is_local) relayed.node = context_.view.local_node();
  Result<WorkerInstruction> instruction =
      co_await context_.leaders.Call(relayed.shard, relayed, deadline);
  if (!instruction.ok() || !report.is_leaving || instruction->job) co_return instruction;

  RecipeStatusRequest status_request{.recipe = report.recipe};
  const auto statuses = co_await context_.leaders.CallAllShards(status_request, deadline);
  RecipeStatus total;
  for (const Result<RecipeStatus>& status : statuses) {
    if (!status.ok()) co_return instruction;
    total.MergeShard(*status);
  }
  instruction->may_exit = std::ranges::none_of(
      total.streams, [](const auto& stream) { return stream.second.LacksWorkers(); });
  co_return instruction;
}

}  // namespace rostrum
