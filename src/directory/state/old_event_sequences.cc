#include "directory/state/old_event_sequences.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>
#include <utility>

#include "directory/state/name_origin.h"

namespace rostrum {
namespace {

static_assert(std::endian::native == std::endian::little);

using OldRecord = OldEventSequences::Record;

std::pair<uint64_t, Version> GetSortKey(const OldRecord& record) {
  return {record.source.id, record.numbers.last};
}

bool RecordContains(const OldRecord& record, const Sequence& sequence) {
  return record.source.id == sequence.source.id && record.numbers.first <= sequence.number &&
         sequence.number <= record.numbers.last;
}

bool SegmentContains(const OldEventSequences::Segment& segment, const Sequence& sequence) {
  if (const uint64_t origin = sequence.source.origin; origin != 0) {
    const auto max_origin = segment.max_origins.find(GetOriginIssuer(origin));
    if (max_origin == segment.max_origins.end() || origin > max_origin->second) return false;
  }
  const std::ranges::iota_view<uint32_t, uint32_t> indexes(0, segment.GetRecordCount());
  const auto index = std::ranges::lower_bound(
      indexes, std::pair(sequence.source.id, sequence.number), {},
      [&](size_t position) { return GetSortKey(segment.GetRecord(position)); });
  return index != indexes.end() && RecordContains(segment.GetRecord(*index), sequence);
}

}  // namespace

OldRecord OldEventSequences::Segment::GetRecord(size_t index) const {
  Record record{.numbers = {0, 0}};
  const std::byte* position = &records[index * GetRecordBytes()];
  std::memcpy(&record.source.id, position, sizeof(uint64_t));
  std::memcpy(&record.numbers.first, position + sizeof(uint64_t), number_bytes);
  std::memcpy(&record.numbers.last, position + sizeof(uint64_t) + number_bytes, number_bytes);
  return record;
}

bool OldEventSequences::Contains(const Sequence& sequence) const {
  return std::ranges::any_of(
             records, [&](const Record& record) { return RecordContains(record, sequence); }) ||
         std::ranges::any_of(
             segments, [&](const Segment& segment) { return SegmentContains(segment, sequence); });
}

int64_t OldEventSequences::EstimateMemory() const {
  int64_t byte_count = 32 * std::ssize(records);
  for (const Segment& segment : segments) byte_count += std::ssize(segment.records);
  return byte_count;
}

bool OldEventSequences::IsValid() const {
  return records.size() < kSegmentSize && std::ranges::all_of(segments, [](const Segment& segment) {
           return segment.number_bytes <= sizeof(Version) &&
                  segment.GetRecordCount() <= kSegmentSize;
         });
}

void OldEventSequences::AddRecord(const Record& record) {
  records.push_back(record);
  if (records.size() == kSegmentSize) SealRecords();
}

void OldEventSequences::SealRecords() {
  std::ranges::sort(records, {}, GetSortKey);
  Segment& segment = segments.emplace_back();
  Version max_number = 0;
  for (const Record& record : records) max_number = std::max(max_number, record.numbers.last);
  segment.number_bytes = static_cast<uint8_t>((std::bit_width(max_number) + 7) / 8);
  segment.records.resize(records.size() * segment.GetRecordBytes());
  std::byte* position = segment.records.data();
  for (const auto& [source, numbers] : std::exchange(records, {})) {
    std::memcpy(position, &source.id, sizeof(uint64_t));
    std::memcpy(position + sizeof(uint64_t), &numbers.first, segment.number_bytes);
    std::memcpy(position + sizeof(uint64_t) + segment.number_bytes, &numbers.last,
                segment.number_bytes);
    position += segment.GetRecordBytes();
    uint64_t& max_origin = segment.max_origins[GetOriginIssuer(source.origin)];
    max_origin = std::max(max_origin, source.origin);
  }
}

}  // namespace rostrum
