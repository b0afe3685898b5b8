#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "raft/types.h"

namespace rostrum::raft {

// The uncompacted entries of one member, in memory, and the indexes that partition them.
class EntryLog {
 public:
  // `entries` follow `snapshot`, and both are durable.
  EntryLog(const SnapshotMetadata& snapshot, std::vector<Entry> entries);

  // The last compacted entry. Methods that return a position or a size also accept its index.
  LogIndex GetBaseIndex() const { return base_.index; }
  LogIndex GetLastIndex() const { return base_.index + slots_.size(); }
  LogPosition GetLastPosition() const { return GetPosition(GetLastIndex()); }
  LogIndex commit_index() const { return commit_index_; }
  LogIndex durable_index() const { return durable_index_; }

  const Entry& GetEntry(LogIndex index) const { return GetSlot(index).entry; }
  LogPosition GetPosition(LogIndex index) const;
  bool Contains(LogPosition position) const;
  // Returns the last index up to `limit.index` whose term is at most `limit.term`, or an index
  // before the base if there is none. A log that contains `limit` matches this one no further.
  LogIndex FindLastPossibleMatch(LogPosition limit) const;

  // Returns the approximate memory use of the entries after `previous`, up to and including `last`.
  uint64_t CountBytes(LogIndex previous, LogIndex last) const;
  // Copies entries after `previous` until they reach `max_bytes`.
  std::vector<Entry> CopyEntries(LogIndex previous, uint64_t max_bytes) const;

  const Configuration& GetConfiguration() const { return configurations_.rbegin()->second; }
  LogIndex GetConfigurationIndex() const { return configurations_.rbegin()->first; }
  const Configuration& GetConfigurationAt(LogIndex index) const;

  void Append(Entry entry);
  void TruncateAfter(LogIndex index);
  // Ignores an index that is already committed.
  void CommitThrough(LogIndex index);
  // Requires a durable snapshot that includes `index`.
  void CompactThrough(LogIndex index);

  // At most one write is in progress. Entries that are appended meanwhile share the next sync.
  bool HasUnwrittenEntries() const { return written_index_ < GetLastIndex(); }
  LogWrite BeginWrite(const HardState& hard_state, LogIndex commit_index);
  void FinishWrite() { durable_index_ = written_index_; }

 private:
  struct Slot {
    Entry entry;
    uint64_t end_offset = 0;  // The total size of this entry and its predecessors.
  };

  const Slot& GetSlot(LogIndex index) const;
  uint64_t GetEndOffset(LogIndex index) const;

  LogPosition base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  // Append frees these gradually. A million at once would pause the group for tens of milliseconds.
  std::deque<Slot> compacted_slots_;
  std::map<LogIndex, Configuration> configurations_;  // The first is in effect at `base_`.
  LogIndex commit_index_;
  LogIndex written_index_{};  // Entries up to this one have been passed to the storage.
  LogIndex durable_index_{};
};

}  // namespace rostrum::raft
