// The options and the output that export, import, checkpoint and restore share.
#pragma once

#include "archive/archive_options.h"
#include "console/command.h"

namespace rostrum {

void AddThreadsOption(CLI::App& command, ArchiveOptions& options);
void AddPinLimitOption(CLI::App& command, ArchiveOptions& options);

// Returns options that end at a signal, print warnings, and show a progress bar while they exist.
ArchiveOptions AttachToConsole(ArchiveOptions options, Duration request_timeout);

}  // namespace rostrum
