// The arrays of an accepted header are aligned, disjoint and within the object.

#include "client/memory/object_encoding.h"
#include "fuzz/fuzz_target.h"

namespace rostrum {

void FuzzParser(ByteView input) {
  const auto kind = static_cast<PayloadKind>(ConsumeValue<uint8_t>(input));
  const auto object_size = ConsumeValue<uint64_t>(input);
  const auto arrays = client::DecodeHeader(kind, input, object_size);
  if (!arrays.ok()) return;
  uint64_t end_offset = *client::DecodeHeaderSize(input);
  for (const client::StoredArray& array : *arrays) {
    uint64_t size = array.description.item_size;
    for (const uint64_t length : array.description.shape) {
      ROSTRUM_CHECK(!__builtin_mul_overflow(size, length, &size) || array.size == 0);
    }
    ROSTRUM_CHECK(array.size == size);
    ROSTRUM_CHECK(array.offset >= end_offset && array.offset % client::kArrayAlignment == 0);
    ROSTRUM_CHECK(array.offset <= object_size && size <= object_size - array.offset);
    end_offset = array.offset + size;
  }
}

}  // namespace rostrum
