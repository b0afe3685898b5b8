#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/drop_sender.h"
#include "directory/state/shard_snapshot.h"
#include "protocol/cut_messages.h"

namespace rostrum {

// The cuts that checkpoints and exports have taken of a shard, as soft state on its leader.
//
// A cut pins a version by delaying the drops of its replicas, so the version retires on time and a
// pin costs no log entry. The next leader sends those drops: a pin can end early, but never leak.
class CutTable {
 public:
  CutTable(const LeaderContext& context, DropSender& drop_sender)
      : context_(context), drop_sender_(drop_sender), hold_ended_(context.loop()) {}

  Task<Result<ShardCut>> Serve(BeginCutRequest request);
  Task<Result<bool>> Serve(ConfirmCutRequest request);
  Task<Result<std::vector<Bytes>>> Serve(ReadCutRequest request);
  Task<Result<ReplicaBytes>> Serve(RenewCutRequest request);

  // While it is true, requests should wait before they enter the log. Only the success of a cut
  // depends on that, never its consistency.
  bool IsHolding() const { return !cuts_.empty() && !context_.loop().HasPassed(GetHoldEndTime()); }
  Task<Result<EmptyReply>> AwaitHoldEnd();

  // Passes the drops of `command` to the DropSender, apart from those that a cut pins.
  void OnCommandApplied(const ShardCommand& command);
  // Returns the record of a retired version whose replicas a cut keeps.
  std::optional<VersionRecord> FindPinnedRecord(const std::string& name, ObjectId object) const;

 private:
  struct Cut {
    uint64_t attempt = 0;
    TimePoint hold_end_time;
    TimePoint expiry;
    std::set<std::string> streams;  // See BeginCutRequest.
    // The others are set once the state has been captured.
    std::optional<Duration> log_time;
    uint64_t change_count = 0;
    Duration max_age = Duration::max();
    std::unique_ptr<ShardSnapshotSource> snapshot;  // Null after its last part.
    uint64_t first_part_index = 0;
    std::vector<Bytes> parts;  // Of the last reply.
  };

  struct PinnedVersion {
    RemovedVersion version;
    Durability durability{};
    std::vector<DroppedReplica> drops;

    uint64_t GetByteCount() const { return version.size * drops.size(); }
  };

  TimePoint GetHoldEndTime() const;
  // Extends the cut's lifetime.
  Result<Cut*> UseCut(uint64_t id);
  bool IsPinned(const RemovedVersion& version) const;
  Task<> MaintainCuts();

  const LeaderContext& context_;
  DropSender& drop_sender_;
  std::map<uint64_t, Cut> cuts_;
  uint64_t change_count_ = 0;  // Of the commands that a cut must not miss.
  std::multimap<Duration, ObjectId> objects_by_commit_time_;
  boost::unordered_flat_map<ObjectId, PinnedVersion> pinned_versions_;
  ReplicaBytes pinned_bytes_;
  Notifier hold_ended_;
  Notifier pins_changed_{context_.loop()};
  TaskGroup maintenance_;
};

}  // namespace rostrum
