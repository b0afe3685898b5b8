#include "raft/entry_log.h"

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <limits>
#include <utility>

#include "base/errors.h"

namespace rostrum::raft {

EntryLog::EntryLog(const SnapshotMetadata& snapshot, std::vector<Entry> entries)
    : base_(snapshot.position),
      configurations_{{base_.index, snapshot.configuration}},
      commit_index_(base_.index) {
  for (Entry& entry : entries) Append(std::move(entry));
  written_index_ = durable_index_ = GetLastIndex();
}

LogPosition EntryLog::GetPosition(LogIndex index) const {
  return index == base_.index ? base_ : LogPosition{GetEntry(index).term, index};
}

bool EntryLog::Contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= GetLastIndex() &&
         GetPosition(position.index) == position;
}

LogIndex EntryLog::FindLastPossibleMatch(LogPosition limit) const {
  if (limit.term < base_.term) return LogIndex{};
  const auto end = std::partition_point(slots_.begin(), slots_.end(), [&](const Slot& slot) {
    return slot.entry.term <= limit.term;
  });
  return std::min(limit.index, base_.index + (end - slots_.begin()));
}

uint64_t EntryLog::CountBytes(LogIndex previous, LogIndex last) const {
  return previous < last ? GetEndOffset(last) - GetEndOffset(previous) : 0;
}

std::vector<Entry> EntryLog::CopyEntries(LogIndex previous, uint64_t max_bytes) const {
  LogIndex last = previous;
  while (last < GetLastIndex() && CountBytes(previous, last) < max_bytes) last = last + 1;
  std::vector<Entry> entries;
  entries.reserve(last - previous);
  for (LogIndex index = previous + 1; index <= last; index = index + 1) {
    entries.push_back(GetEntry(index));
  }
  return entries;
}

const Configuration& EntryLog::GetConfigurationAt(LogIndex index) const {
  ROSTRUM_CHECK(index >= base_.index);
  return std::prev(configurations_.upper_bound(index))->second;
}

void EntryLog::Append(Entry entry) {
  constexpr int kFreedSlotsPerAppend = 64;
  for (int count = 0; count < kFreedSlotsPerAppend && !compacted_slots_.empty(); ++count) {
    compacted_slots_.pop_front();
  }
  if (const auto* configuration = std::get_if<Configuration>(&entry.payload)) {
    configurations_.emplace(GetLastIndex() + 1, *configuration);
  }
  const auto* command = std::get_if<Bytes>(&entry.payload);
  const uint64_t size = sizeof(Slot) + (command == nullptr ? 0 : command->capacity());
  slots_.push_back({std::move(entry), GetEndOffset(GetLastIndex()) + size});
}

void EntryLog::TruncateAfter(LogIndex index) {
  ROSTRUM_CHECK(index >= commit_index_ && index <= GetLastIndex());
  slots_.resize(index - base_.index);
  configurations_.erase(configurations_.upper_bound(index), configurations_.end());
  // A write in progress may hold the removed entries. It does not make their successors durable.
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
}

void EntryLog::CommitThrough(LogIndex index) {
  ROSTRUM_CHECK(index <= GetLastIndex());
  commit_index_ = std::max(commit_index_, index);
}

void EntryLog::CompactThrough(LogIndex index) {
  if (index <= base_.index) return;
  ROSTRUM_CHECK(index <= commit_index_);
  const auto end = slots_.begin() + static_cast<ptrdiff_t>(index - base_.index);
  base_offset_ = GetEndOffset(index);
  base_ = GetPosition(index);
  std::deque<Slot> remaining_slots(std::make_move_iterator(end),
                                   std::make_move_iterator(slots_.end()));
  compacted_slots_ = std::exchange(slots_, std::move(remaining_slots));
  configurations_.erase(configurations_.begin(), std::prev(configurations_.upper_bound(index)));
  written_index_ = std::max(written_index_, index);
  durable_index_ = std::max(durable_index_, index);
}

LogWrite EntryLog::BeginWrite(const HardState& hard_state, LogIndex commit_index) {
  const LogIndex previous = std::exchange(written_index_, GetLastIndex());
  return {hard_state, GetPosition(previous),
          CopyEntries(previous, std::numeric_limits<uint64_t>::max()), commit_index};
}

const EntryLog::Slot& EntryLog::GetSlot(LogIndex index) const {
  ROSTRUM_CHECK(index > base_.index && index <= GetLastIndex());
  return slots_[index - base_.index - 1];
}

uint64_t EntryLog::GetEndOffset(LogIndex index) const {
  return index <= base_.index ? base_offset_ : GetSlot(index).end_offset;
}

}  // namespace rostrum::raft
