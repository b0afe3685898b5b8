// Copies a stream to an archive and back, with its version numbers, steps, runs, sequences,
// settings and group positions.
#pragma once

#include <string>

#include "archive/archive_options.h"

namespace rostrum {

// The archive has the stream as it was at one instant.
Result<ArchiveProgress> ExportStream(Client& client, const std::string& stream,
                                     const ArchiveOptions& options);

// Fails with kAlreadyExists if the stream has a name, a run, a rollback, another import or other
// settings.
Result<ArchiveProgress> ImportStream(Client& client, const ArchiveOptions& options);

}  // namespace rostrum
