#include "protocol/records.h"

#include <array>
#include <bit>

#include "base/errors.h"
#include "base/tuning.h"
#include "protocol/names.h"

namespace rostrum {

uint32_t ChooseChunkSize(uint64_t object_size) {
  // Enough chunks to overlap the pipeline's stages, each large enough to amortize its system calls.
  static const uint64_t kTargetChunkCount =
      std::max<uint64_t>(1, GetTuningValue("ROSTRUM_CHUNK_COUNT", 64));
  static const uint64_t kChunkSizeLimit = std::clamp(
      GetTuningValue("ROSTRUM_MAX_CHUNK_BYTES", kMaxChunkBytes), kMinChunkBytes, kMaxChunkBytes);
  return std::bit_floor(
      std::min(std::max(object_size / kTargetChunkCount, 256 * kKiB), kChunkSizeLimit));
}

uint64_t VersionRecord::EstimateSize() const {
  uint64_t size = 128 + object.name.size() + metadata.attributes.size();
  if (!lineage) return size;
  for (const VersionReference& input : lineage->inputs) size += sizeof(input) + input.name.size();
  return size + lineage->recipe.size() + lineage->parameters.size();
}

const char* GetEventKindName(EventKind kind) {
  constexpr std::array kNames = {"data", "retired", "lost", "rollback", "incomplete"};
  return kNames.at(ToInteger(kind));
}

Status ValidateDescriptor(const ObjectDescriptor& object) {
  if (object.size > kMaxObjectBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "object size {} exceeds the limit of {} bytes",
                     object.size, kMaxObjectBytes);
  }
  if (!std::has_single_bit(object.chunk_size) || object.chunk_size < kMinChunkBytes ||
      object.chunk_size > kMaxChunkBytes) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "chunk_size {} is not a power of two from {} to {}", object.chunk_size,
                     kMinChunkBytes, kMaxChunkBytes);
  }
  return ValidateName(object.name);
}

}  // namespace rostrum
