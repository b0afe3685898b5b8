#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/notifier.h"
#include "directory/state/shard_state.h"
#include "protocol/cut_messages.h"

namespace rostrum {

// The retired versions that the cuts of a shard still need. A cut pins a version by delaying the
// drops of its replicas, so the version retires on time and a pin costs no log entry.
//
// This is soft state. Every voter derives it from the entries that it applies, so that a new leader
// continues it. A voter that starts from a snapshot lacks some pins, but no pin outlives its cut.
class CutPins {
 public:
  using DropHandler = std::function<void(const std::vector<DroppedReplica>&)>;

  explicit CutPins(EventLoop& loop) : loop_(loop), cuts_changed_(loop) {}

  // Receives each drop once no cut pins its version. Only a leader has one.
  void set_drop_handler(DropHandler handler) { drop_handler_ = std::move(handler); }
  ReplicaBytes pinned_bytes() const { return pinned_bytes_; }

  // Adds the cut, or narrows it and extends its lifetime. A negative `max_age` ends it.
  void UpdateCut(const CutScope& scope);
  std::optional<CutScope> FindCut(uint64_t id) const;
  void OnCommandApplied(const ShardCommand& command, const ShardState& state);

  bool ContainsObject(ObjectId object) const { return pinned_versions_.contains(object); }
  // Returns the record of a retired version whose replicas a cut keeps.
  std::optional<VersionRecord> FindPinnedRecord(const ClusterMap& map, const std::string& name,
                                                ObjectId object) const;

 private:
  struct Cut {
    CutScope scope;
    TimePoint expiry;
    Duration log_expiry = Duration::max();  // A replay of the log takes no real time.
  };

  struct PinnedVersion {
    RemovedVersion version;
    Durability durability{};
    std::vector<DroppedReplica> drops;
  };

  // Ends the cuts that have expired in log time, or whose space has stopped.
  void EndObsoleteCuts(const ShardCommand& command, const ShardState& state);
  const CutScope* FindPinningCut(const RemovedVersion& version) const;
  void ReleaseObject(ObjectId object);
  // Returns false if it stopped at the limit of one step.
  bool ReleaseUnpinnedObjects();
  Task<> MaintainPins();

  EventLoop& loop_;
  DropHandler drop_handler_;
  std::map<uint64_t, Cut> cuts_;
  // By stream, and then by commit time, which is the order in which a cut unpins them.
  std::map<std::string, std::multimap<Duration, ObjectId>> release_queues_;
  std::string next_stream_;  // Where the next step of the release continues.
  boost::unordered_flat_map<ObjectId, PinnedVersion> pinned_versions_;
  ReplicaBytes pinned_bytes_;
  Notifier cuts_changed_;
  TaskGroup maintenance_;
};

}  // namespace rostrum
