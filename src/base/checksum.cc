#include "base/checksum.h"

#include <isa-l/crc64.h>

#include "base/crc_polynomial.h"
#include "base/vector_checksum.h"

namespace rostrum {

uint64_t ComputeChecksum(ByteView data, uint64_t prefix_checksum) {
  const crc::VectorKernel* kernel = crc::FindFastestKernel();
  if (const size_t size = crc::GetVectorizableSize(data.size()); size > 0 && kernel != nullptr) {
    prefix_checksum = kernel->ComputeChecksum(data.first(size), prefix_checksum);
    data = data.subspan(size);
  }
  return crc64_ecma_refl(prefix_checksum, reinterpret_cast<const unsigned char*>(data.data()),
                         data.size());
}

uint64_t CombineChecksums(std::span<const uint64_t> chunk_checksums, uint64_t chunk_size,
                          uint64_t total_size) {
  const uint64_t full_chunk_factor = crc::GetShiftFactor(8 * chunk_size);
  uint64_t checksum = 0;
  uint64_t remaining_size = total_size;
  for (const uint64_t chunk_checksum : chunk_checksums) {
    const uint64_t factor =
        remaining_size >= chunk_size ? full_chunk_factor : crc::GetShiftFactor(8 * remaining_size);
    checksum = crc::MultiplyPolynomials(checksum, factor) ^ chunk_checksum;
    remaining_size -= chunk_size;
  }
  return checksum;
}

}  // namespace rostrum
