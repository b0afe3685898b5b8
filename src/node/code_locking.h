#pragma once

namespace rostrum {

// Keeps the executable and its libraries resident, as far as `ulimit -l` allows. They are usually
// on a shared filesystem, for which an event loop would otherwise wait in a page fault (I13).
void LockCodeInMemory();

}  // namespace rostrum
