// Pseudorandom payloads that a consumer can verify from the seed alone, without the product's
// checksum. Both functions run at about the speed of memory.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace rostrum {

// Benchmark names contain the run id, so every version of every run has its own seed.
uint64_t MakePayloadSeed(std::string_view name, int64_t step);

// The contents depend on `seed` and on the size, so a truncated payload does not verify.
void FillPayload(uint64_t seed, MutableByteView payload);
// Compares every byte with the output of FillPayload.
bool VerifyPayload(uint64_t seed, ByteView payload);

}  // namespace rostrum
