// `rostrum checkpoint`, and the steps of `rostrum up --restore`.
#pragma once

#include <filesystem>

#include "archive/checkpoint.h"
#include "console/command.h"
#include "protocol/space_directory.h"

namespace rostrum {

void AddCheckpointCommand(CLI::App& app);

Status WriteAncestry(const SpaceDirectory& space, const SpaceAncestry& ancestry);
// From this call until RestoreSpace succeeds, CheckRestoreIsFinished fails. A partly restored space
// can therefore neither be resumed nor replace its checkpoint.
Status MarkRestoreStarted(const SpaceDirectory& space);
Status RestoreSpace(const SpaceDirectory& space, const std::filesystem::path& checkpoint_path,
                    const OpenedCheckpoint& checkpoint, Duration request_timeout);

}  // namespace rostrum
