// Lets a command clean up after SIGINT, SIGTERM or SIGHUP.
#pragma once

namespace rostrum {

// After this call, the first such signal sets a flag. A repeated one ends the process, unless it
// `ignores_repeats`.
void InstallInterruptHandler(bool ignores_repeats = false);

// Returns the flag. Suitable as CallOptions::is_interrupted.
bool IsInterrupted();

}  // namespace rostrum
