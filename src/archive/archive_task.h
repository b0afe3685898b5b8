// One batch of the work of a checkpoint or restore. A node's worker or the command runs it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "archive/archive_file.h"
#include "archive/object_reading.h"

namespace rostrum {

class CheckpointDirectory;

// Writes the versions to new packs, and makes those durable.
struct SaveTask {
  std::vector<CutVersion> versions;
};

// Reads the versions from the disk, and checks them.
struct VerifyTask {
  std::vector<ArchivedVersion> versions;
};

struct RestoreTask {
  // A NamePart. Unless it is the name's last, `name` has only its versions and their neighbors.
  struct Part {
    ArchivedName name;
    uint64_t begin_index = 0;
    uint64_t end_index = 0;
  };

  std::vector<Part> parts;
  Epoch call_epoch{};
  bool is_repeat = false;
};

using ArchiveTask = std::variant<SaveTask, VerifyTask, RestoreTask>;

struct PackLocation {
  PackId pack{};
  uint64_t offset = 0;
};

struct ArchiveTaskResult {
  // Of a SaveTask. A location is missing only with `status`, an error that every worker would get.
  std::vector<std::optional<PackLocation>> locations;
  std::map<PackId, uint64_t> pack_sizes;
  Status status;
  std::map<PackId, std::string> damaged_packs;  // Of a VerifyTask, with the errors.
};

// The standard input of a node's worker.
struct ArchiveWorkerInput {
  std::string directory;  // Absolute.
  // A file in it, without which the host has a local or stale directory at that path.
  std::string marker_name;
  uint32_t thread_count = 0;
  Duration request_timeout{};
  ArchiveTask task;
};

Result<ArchiveTaskResult> RunArchiveTask(Client& client, const ArchiveTask& task,
                                         const CheckpointDirectory& directory,
                                         const ArchiveOptions& options);

// Fails with kNotFound, before it does anything, if it cannot open the marker.
Result<ArchiveTaskResult> RunArchiveWorker(const ConnectOptions& connect,
                                           const ArchiveWorkerInput& input, bool yields_link);

}  // namespace rostrum
