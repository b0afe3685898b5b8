#include "directory/state/event_sequence_set.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include "directory/state/name_origin.h"

namespace rostrum {
namespace {

using SequenceEntry = EventSequenceSet::Entry;

uint64_t GetSourceId(const SequenceEntry& entry) { return entry.source.id; }

auto* FindEntry(auto& entries, const SequenceSource& source) {
  const auto entry = std::ranges::lower_bound(entries, source.id, {}, GetSourceId);
  return entry != entries.end() && entry->source.id == source.id ? &*entry : nullptr;
}

void ForgetOrigin(EventSequenceSet& set, uint64_t origin) {
  const uint64_t issuer = GetOriginIssuer(origin);
  uint64_t& min_origin = issuer == 0 ? set.min_new_origin : set.min_new_origins[issuer];
  min_origin = std::max(min_origin, origin + 1);
}

void ForgetOldestSegment(EventSequenceSet& set) {
  std::vector<OldEventSequences::Segment>& segments = set.old_sequences.segments;
  const OldEventSequences::Segment& segment = segments.front();
  for (const auto& [issuer, origin] : segment.max_origins) ForgetOrigin(set, origin);
  for (size_t index = 0; index < segment.GetRecordCount(); ++index) {
    const OldEventSequences::Record record = segment.GetRecord(index);
    if (SequenceEntry* entry = FindEntry(set.entries, record.source))
      entry->max_evicted_number = std::max(entry->max_evicted_number, record.numbers.last);
  }
  segments.erase(segments.begin());
}

void ForgetOldSequences(EventSequenceSet& set) {
  if (!set.old_sequences.records.empty()) set.old_sequences.SealRecords();
  while (!set.old_sequences.segments.empty()) ForgetOldestSegment(set);
}

void KeepRanges(EventSequenceSet& set, const SequenceSource& source,
                std::span<const VersionRange> ranges) {
  for (const VersionRange range : ranges) set.old_sequences.AddRecord({source, range});
}

// Evicts the older half of the less recently used half. Use alone would let one producer's clock
// raise `min_new_origin` above every new name, and age alone would evict long-lived names.
std::vector<SequenceEntry> EvictSources(EventSequenceSet& set) {
  const auto select_lower_half = [](std::span<SequenceEntry> entries, auto get_key) {
    std::ranges::nth_element(
        entries, entries.begin() + std::ssize(entries) / 2, {},
        [&](const SequenceEntry& entry) { return std::pair(get_key(entry), entry.source.id); });
    return entries.first(entries.size() / 2);
  };
  const std::span<SequenceEntry> unused =
      select_lower_half(set.entries, [](const SequenceEntry& entry) { return entry.last_output; });
  const std::span<SequenceEntry> evicted = select_lower_half(
      unused, [](const SequenceEntry& entry) { return GetOriginCounter(entry.source.origin); });
  std::vector<SequenceEntry> entries(std::make_move_iterator(evicted.begin()),
                                     std::make_move_iterator(evicted.end()));
  set.entries.erase(set.entries.begin(), set.entries.begin() + std::ssize(evicted));
  std::ranges::sort(set.entries, {}, GetSourceId);
  std::ranges::sort(entries, {}, GetSourceId);
  return entries;
}

}  // namespace

EventSequenceSet::Membership EventSequenceSet::GetMembership(const Sequence& sequence) const {
  if (old_sequences.Contains(sequence)) return Membership::kPresent;
  const SequenceEntry* entry = FindEntry(entries, sequence.source);
  if (entry == nullptr) {
    const uint64_t issuer = GetOriginIssuer(sequence.source.origin);
    if (issuer != 0 && !min_new_origins.contains(issuer)) return Membership::kAbsent;
    const uint64_t min_origin = issuer == 0 ? min_new_origin : min_new_origins.at(issuer);
    return sequence.source.origin < min_origin ? Membership::kForgotten : Membership::kAbsent;
  }
  if (entry->numbers.Contains(sequence.number)) return Membership::kPresent;
  return sequence.number <= entry->max_evicted_number ? Membership::kForgotten
                                                      : Membership::kAbsent;
}

bool EventSequenceSet::IsValid() const {
  return entries.size() <= kMaxSourceCount && std::ranges::is_sorted(entries, {}, GetSourceId) &&
         std::ranges::all_of(entries, &VersionSet::IsValid, &SequenceEntry::numbers) &&
         old_sequences.IsValid();
}

void EventSequenceSet::Insert(const Sequence& sequence, Version output,
                              std::optional<size_t> max_old_segment_count) {
  SequenceEntry* entry = FindEntry(entries, sequence.source);
  if (entry == nullptr) {
    if (entries.size() == kMaxSourceCount) {
      for (const SequenceEntry& evicted : EvictSources(*this)) {
        if (!max_old_segment_count || evicted.max_evicted_number != 0)
          ForgetOrigin(*this, evicted.source.origin);
        if (max_old_segment_count) KeepRanges(*this, evicted.source, evicted.numbers.ListRanges());
      }
    }
    entry = &*entries.insert(std::ranges::lower_bound(entries, sequence.source.id, {}, GetSourceId),
                             {.source = sequence.source});
  }
  entry->last_output = output;
  entry->numbers.InsertRange({sequence.number, sequence.number});
  std::vector<VersionRange>& ranges = entry->numbers.ranges;
  const ptrdiff_t max_count = std::min(kMaxRangeCount, kTotalRangeCount / entries.size());
  if (std::ssize(ranges) > max_count) {
    const auto first_kept = ranges.end() - max_count;
    if (max_old_segment_count) {
      KeepRanges(*this, entry->source, {ranges.begin(), first_kept});
    } else {
      entry->max_evicted_number = std::max(entry->max_evicted_number, std::prev(first_kept)->last);
    }
    ranges.erase(ranges.begin(), first_kept);
  }
  if (max_old_segment_count && old_sequences.segments.size() > *max_old_segment_count)
    ForgetOldestSegment(*this);
}

void EventSequenceSet::ForgetOthers(const std::map<uint64_t, VersionSet>& known_numbers) {
  ForgetOldSequences(*this);
  const VersionSet no_numbers;
  for (SequenceEntry& entry : entries) {
    const auto found = known_numbers.find(entry.source.id);
    const VersionSet& known = found == known_numbers.end() ? no_numbers : found->second;
    for (VersionRange range : std::exchange(entry.numbers, {}).ListRanges()) {
      while (range.first <= range.last) {
        const VersionRange gap = known.FindNextGap(range.first);
        if (gap.first > range.first)
          entry.numbers.InsertRange({range.first, std::min(gap.first - 1, range.last)});
        if (gap.first > range.last) break;
        entry.max_evicted_number =
            std::max(entry.max_evicted_number, std::min(gap.last, range.last));
        range.first = std::min(gap.last, range.last) + 1;
      }
    }
  }
}

void EventSequenceSet::Erase(const Sequence& sequence) {
  SequenceEntry* entry = FindEntry(entries, sequence.source);
  if (entry != nullptr && entry->numbers.Contains(sequence.number)) {
    entry->numbers.Erase(sequence.number);
  } else if (old_sequences.Contains(sequence)) {
    ForgetOldSequences(*this);  // They are immutable, and a repeat must not count as committed.
  }
}

}  // namespace rostrum
