#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "directory/drop_sender.h"
#include "directory/state/shard_snapshot.h"
#include "protocol/cut_messages.h"

namespace rostrum {

// The cuts that checkpoints and exports have taken of a shard, as soft state on its leader.
class CutTable {
 public:
  CutTable(const LeaderContext& context, CutPins& pins, DropSender& drop_sender);
  ~CutTable();

  Task<Result<ShardCut>> Serve(BeginCutRequest request);
  Task<Result<bool>> Serve(ConfirmCutRequest request);
  Task<Result<std::vector<Fragment>>> Serve(ReadCutRequest request);
  Task<Result<ReplicaBytes>> Serve(RenewCutRequest request);

  // While it is true, requests should wait before they enter the log. Only the success of a cut
  // depends on that, never its consistency.
  bool IsHolding() const { return !cuts_.empty() && !context_.loop().HasPassed(GetHoldEndTime()); }
  Task<Result<EmptyReply>> AwaitHoldEnd();

  void OnCommandApplied(const ShardCommand& command);

 private:
  struct Cut {
    uint64_t attempt = 0;
    TimePoint hold_end_time;
    TimePoint expiry;
    // The others are set once the state has been captured.
    std::optional<Duration> log_time;
    Epoch epoch{};
    uint64_t change_count = 0;
    std::unique_ptr<ShardSnapshotSource> snapshot;  // Null after its last part.
    Bytes part;
    ByteView unread_data;  // The end of `part`.
    uint64_t first_fragment_index = 0;
    std::vector<Fragment> fragments;  // Of the last reply.
  };

  TimePoint GetHoldEndTime() const;
  // Extends the cut's lifetime.
  Result<Cut*> UseCut(uint64_t id);
  Task<> ExpireCuts();

  const LeaderContext& context_;
  CutPins& pins_;
  std::map<uint64_t, Cut> cuts_;
  uint64_t change_count_ = 0;  // Of the commands that a cut must not miss.
  std::set<uint64_t>
      logged_cuts_;  // Their renewals stay out of the log until `next_logging_time_`.
  TimePoint next_logging_time_;
  Notifier hold_ended_;
  TaskGroup maintenance_;
};

}  // namespace rostrum
