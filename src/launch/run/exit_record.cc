#include "launch/run/exit_record.h"

#include <tuple>
#include <utility>

#include "launch/run/stage_process.h"
#include "protocol/json_file.h"

namespace rostrum {

ExitRecord::ExitRecord(const SpaceDirectory& space, std::string stream)
    : stream_(std::move(stream)),
      path_(space.path() / kLogDirectory / (MakeStagePrefix(space, stream_) + "exit")) {}

Status ExitRecord::WriteExitCode(RunId run, int exit_code) const {
  return WriteJsonFile(path_, std::tuple(stream_, run, exit_code));
}

std::optional<int> ExitRecord::ReadExitCode(RunId run) const {
  const auto [last_run, exit_code] = ReadContents();
  if (run == 0 || last_run != run || last_run == initial_run_) return std::nullopt;
  return exit_code;
}

std::pair<RunId, int> ExitRecord::ReadContents() const {
  const auto contents = ReadJsonFile<std::tuple<std::string, RunId, int>>(path_);
  if (!contents.ok()) return {};
  const auto& [stream, run, exit_code] = *contents;
  return {stream == stream_ ? run : 0, exit_code};
}

}  // namespace rostrum
