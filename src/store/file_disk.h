#pragma once

#include <filesystem>
#include <memory>

#include "store/log_reserve.h"

namespace rostrum {

// Returns a Disk on `directory`, which it creates if necessary. It uses direct I/O where the
// filesystem has it, and starts its threads when they are first needed. `log_reserve` is
// that of the directory's parent.
Result<std::unique_ptr<Disk>> OpenFileDisk(const std::filesystem::path& directory,
                                           std::shared_ptr<LogReserve> log_reserve);

}  // namespace rostrum
