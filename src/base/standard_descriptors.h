#pragma once

namespace rostrum {

// Occupies each closed standard descriptor with /dev/null, so that no socket, file or arena gets
// its number and receives the program's output. Reading such an input and writing such an output
// still fail; diagnostics are discarded. Call it before opening a descriptor.
void ReserveStandardDescriptors();

}  // namespace rostrum
