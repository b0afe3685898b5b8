#pragma once

namespace rostrum {

// Keeps the threads' stacks and malloc arenas within the part of `ulimit -v` that FindMemoryLimit
// leaves to them, so that no budgeted allocation fails (I12). Call it before starting a thread.
void LimitThreadAddressSpace();

}  // namespace rostrum
