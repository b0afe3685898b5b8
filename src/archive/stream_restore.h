#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "archive/archive_file.h"
#include "archive/archive_options.h"
#include "archive/name_restore.h"

namespace rostrum {

// Has the effect of RestoreNameParts.
using PartRestorer =
    std::function<Status(std::span<const NamePart>, Epoch call_epoch, const VersionCounter&)>;

// Recreates `streams` with their settings, runs, versions, sequences and acknowledgements. Fails
// with kAlreadyExists if one of them has a name, a run, a rollback, another import or other
// settings.
Result<ArchiveProgress> RestoreStreams(Client& client, std::span<const ArchiveManifest> streams,
                                       const PartRestorer& restore_parts,
                                       const ArchiveOptions& options);

// Makes each stream's next run exceed the given one, which ended with a deletion of the stream.
Status RestoreDeletedRuns(Client& client, const std::map<std::string, RunId>& last_deleted_runs,
                          const ArchiveOptions& options);

}  // namespace rostrum
