#pragma once

namespace rostrum {

// Maps memory that is never touched, and installs a std::new_handler. An allocation that fails is
// then retried for a second. After that the process sends itself SIGTERM, and releases the mapping
// piece by piece to the flush (I12). Call it once, after InterceptSignals.
void InstallMemoryReserve();

// True once the reserve is in use.
bool IsOutOfMemory();

}  // namespace rostrum
