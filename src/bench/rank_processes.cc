#include "bench/rank_processes.h"

#include "base/errors.h"

namespace rostrum {

std::string RankSpec::GetRankName() const { return fmt::format("{}-{}", role, index); }

std::string RankSpec::GetProcessName() const {
  return fmt::format("{}.{}", GetRankName(), attempt);
}

Result<WallTime> RankContext::WaitForStart() {
  if (spec.attempt == 0)
    ROSTRUM_RETURN_IF_ERROR(barrier.MarkArrival(kReadyPhase, spec.GetRankName()));
  Result<WallTime> start_time =
      RetryTransientErrors([&] { return barrier.WaitForStartTime(kNoTimeout); });
  history.RecordNote({.operation = "start_rank", .details = {{"node", spec.node}}});
  return start_time;
}

Status RunRank(const RankSpec& spec, const RoleFunction& run_role) {
  const auto history = HistoryWriter::Create(spec.history_directory, spec.GetProcessName());
  ROSTRUM_RETURN_IF_ERROR(history);
  const Result<Client> client = Client::Connect({spec.space, spec.node});
  ROSTRUM_RETURN_IF_ERROR(client);
  RankContext context{spec,
                      **history,
                      {CreateBackend(*client, spec.shared_directory, spec.index), **history},
                      {*client, spec.barrier_stream}};
  ROSTRUM_RETURN_IF_ERROR(run_role(context));
  (*history)->RecordNote({.operation = "end_rank"});
  return context.barrier.MarkArrival(kDonePhase, spec.GetRankName());
}

Status RankProcesses::SpawnRank(const RankSpec& spec) {
  std::vector<std::string> arguments = {GetExecutablePath(), "bench", "rank",
                                        nlohmann::json(spec).dump()};
  if (edit_command_) edit_command_(spec, arguments);
  Result<Process> process = Process::Spawn({.arguments = std::move(arguments)});
  ROSTRUM_RETURN_IF_ERROR(process);
  entries_.push_back({spec, std::move(*process)});
  return {};
}

Result<size_t> RankProcesses::CountRunningRanks() {
  size_t running_count = 0;
  for (Entry& entry : entries_) {
    if (entry.is_failed) continue;
    const std::optional<int> exit_code = entry.process.PollExitCode();
    if (!exit_code) {
      ++running_count;
    } else if (*exit_code != 0) {
      return MakeError(ErrorCode::kUnavailable, "rank {} exited with code {}",
                       entry.spec.GetRankName(), *exit_code);
    }
  }
  return running_count;
}

size_t RankProcesses::CountRanksOn(const std::string& node) const {
  return std::ranges::count_if(entries_,
                               [&](const Entry& entry) { return entry.spec.node == node; });
}

std::vector<RankSpec> RankProcesses::FailRanks(
    const std::function<bool(const RankSpec&)>& is_victim, int signal_number) {
  std::vector<RankSpec> specs;
  for (Entry& entry : entries_) {
    if (!is_victim(entry.spec) || entry.is_failed || entry.process.PollExitCode()) continue;
    entry.process.SendSignal(signal_number);
    entry.is_failed = true;
    specs.push_back(entry.spec);
  }
  return specs;
}

}  // namespace rostrum
