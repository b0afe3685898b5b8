#include "adios2_engine/packed_blocks.h"

#include <deque>

#include "adios2_engine/step_metadata.h"

namespace rostrum::adios2_engine {

std::string GetPackedArrayName(int writer_rank) {
  return std::string(kMetadataArray) + "." + std::to_string(writer_rank);
}

PackedBlockReader::Source PackedBlockReader::AddBox(int writer_rank, size_t block_offset,
                                                    size_t element_size,
                                                    const adios2::Dims& block_count,
                                                    const std::vector<rostrum_range>& ranges) {
  Source source{byte_count_, MemoryBox::Select(nullptr, element_size, block_count, {}, {})};
  auto first_byte = static_cast<int64_t>(block_offset);
  auto byte_count = static_cast<int64_t>(element_size);
  for (size_t axis = 0; axis < ranges.size(); ++axis) {
    first_byte += ranges[axis].start * source.box.strides[axis];
    byte_count += (ranges[axis].count - 1) * source.box.strides[axis];
    source.box.count[axis] = ranges[axis].count;
  }
  byte_count_ += byte_count;
  const std::string array = GetPackedArrayName(writer_rank);
  if (!ranges_.empty() && ranges_.back().array == array &&
      ranges_.back().range.start + ranges_.back().range.count == first_byte) {
    ranges_.back().range.count += byte_count;
  } else {
    ranges_.push_back({array, {first_byte, byte_count, 1}});
  }
  return source;
}

rostrum_status PackedBlockReader::ReadBoxes(rostrum_step* step, double timeout) {
  if (ranges_.empty()) return ROSTRUM_OK;
  buffer_.resize(byte_count_);
  const uint64_t block_index = 0;
  std::deque<MemoryBox> boxes;
  std::deque<rostrum_array> destinations;
  std::vector<rostrum_array_read> reads;
  const char* data = buffer_.data();
  for (const auto& [array, range] : ranges_) {
    boxes.push_back(MemoryBox::Select(data, 1, {static_cast<size_t>(range.count)}, {}, {}));
    destinations.push_back(boxes.back().Describe(nullptr, "|u1"));
    reads.push_back({array.c_str(), &range, 1, &destinations.back(), nullptr, 0, &block_index});
    data += range.count;
  }
  return rostrum_read_step(step, reads.data(), reads.size(), timeout, nullptr);
}

rostrum_status PackedBlockReader::CopyBox(Source source, const MemoryBox& destination,
                                          const char* dtype) {
  source.box.data = buffer_.data() + source.buffer_offset;
  const rostrum_array input = source.box.Describe(nullptr, dtype);
  const rostrum_array output = destination.Describe(nullptr, dtype);
  return rostrum_copy_array(&input, &output);
}

}  // namespace rostrum::adios2_engine
