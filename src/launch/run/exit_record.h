#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "protocol/space_directory.h"
#include "rostrum/types.h"

namespace rostrum {

// The exit code of a stage, as a file in the space directory. Unlike the last heartbeat, it
// outlasts a change of the controller's leader.
class ExitRecord {
 public:
  ExitRecord(const SpaceDirectory& space, std::string stream);

  Status WriteExitCode(RunId run, int exit_code) const;
  // Returns a value only if the stage ended with `run` after this object was created.
  std::optional<int> ReadExitCode(RunId run) const;

 private:
  // Returns the run and its exit code, or run 0.
  std::pair<RunId, int> ReadContents() const;

  const std::string stream_;
  const std::filesystem::path path_;
  const RunId initial_run_ = ReadContents().first;
};

}  // namespace rostrum
