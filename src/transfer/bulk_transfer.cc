#include "transfer/bulk_transfer.h"

#include <numeric>

namespace rostrum {

std::vector<uint32_t> ListMissingChunks(const Copy& copy, const FetchOptions& options) {
  std::vector<uint32_t> indexes = options.chunk_indexes;
  if (indexes.empty()) {
    indexes.resize(copy.GetDescriptor().GetChunkCount());
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  std::erase_if(indexes, [&](uint32_t index) { return copy.IsChunkReady(index); });
  return indexes;
}

}  // namespace rostrum
