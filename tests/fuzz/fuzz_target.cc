#include "fuzz/fuzz_target.h"

#include "base/checksum.h"

namespace rostrum {

// Replaces the CRC, which would reject almost every mutated input before it is parsed.
uint64_t ComputeChecksum(ByteView /*data*/, uint64_t /*prefix_checksum*/) { return 1; }

}  // namespace rostrum

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  rostrum::FuzzParser(std::as_bytes(std::span(data, size)));
  return 0;
}
