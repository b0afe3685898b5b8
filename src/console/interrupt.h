// Lets a command clean up after SIGINT, SIGTERM or SIGHUP.
#pragma once

namespace rostrum {

// After this call, the first such signal sets a flag, and a repeated one ends the process.
void InstallInterruptHandler();

// Returns the flag. Suitable as CallOptions::is_interrupted.
bool IsInterrupted();

}  // namespace rostrum
