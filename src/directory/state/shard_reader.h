#pragma once

#include <vector>

#include "directory/state/shard_state.h"
#include "directory/subscription/event_source.h"
#include "protocol/admission_messages.h"
#include "protocol/version_list_messages.h"

namespace rostrum {

// Answers queries from the applied state. The caller provides the read barrier (I5).
class ShardReader : public EventSource {
 public:
  // Only the methods of EventSource need `shard`.
  explicit ShardReader(const ShardState& state, RaftGroupId shard = {})
      : state_(state), catalog_(state.catalog()), shard_(shard) {}

  Result<VersionRecord> Read(const LookupRequest& request) const;
  std::vector<VersionRecord> Read(const ListRequest& request) const;
  VersionPage<VersionRecord> Read(const ListVersionsRequest& request) const;
  NameStatePage Read(const ListNameStatesRequest& request) const;
  ShardClock Read(const ReadClockRequest& /*request*/) const {
    return {state_.map().epoch, state_.time()};
  }
  ReleasedVersionCount Read(const CountReleasedVersionsRequest& request) const;
  std::vector<std::string> Read(const SampleNamesRequest& request) const;
  ListPinnedInputsRequest::Reply Read(const ListPinnedInputsRequest& request) const;
  std::optional<int64_t> Read(const SkipOmittedStepsRequest& request) const;
  NameLag Read(const IsNameLaggingRequest& request) const;
  // Leaves `leader` and `voters` empty.
  ShardStatus Read(const ShardStatusRequest& request) const;

  const ClusterMap& GetAppliedMap() const override { return state_.map(); }
  void VisitNames(std::string_view pattern, std::string_view start_after,
                  const std::function<bool(std::string_view name)>& visit) const override;
  bool HasExistedSince(std::string_view name, Epoch epoch) const override {
    return state_.HasExistedSince(name, epoch);
  }
  bool HasConsumedName(std::string_view name, std::string_view group) const override;
  Version GetLatestVersion(std::string_view name) const override;
  std::optional<VersionEvent> FindNextEvent(std::string_view name, std::string_view group,
                                            Version position) const override;
  std::vector<ParkedVersion> ListParkedVersions() const override {
    return state_.parked().ListVersions();
  }
  const Rollback* FindPreparedRollback(std::string_view name) const override {
    const std::optional<Rollback>& rollback =
        state_.runs().GetStream(name).record.prepared_rollback;
    return rollback ? &*rollback : nullptr;
  }
  std::span<const Rollback> ListRollbacks(std::string_view stream) const override {
    return state_.runs().GetStream(stream).rollbacks;
  }
  RecoveryGeneration GetShardGeneration() const override {
    return state_.recovery().header().generation;
  }
  StepCompleteness GetCompleteness(std::string_view name, int64_t step) const override {
    return state_.runs().GetCompleteness(name, step);
  }

 private:
  bool IsUnconfirmed(std::string_view name) const;  // See NameDetails.
  // True if the lookup waits for a step that a restarted stage is expected to put again.
  bool IsAwaitingRepeat(const LookupRequest& request) const;
  // Includes the numbers that the entries lost in a recovery may have used.
  Version GetHighestNumber(const NameRow& name) const;
  VersionRecord MakeRecord(VersionId id) const;
  Result<VersionId> SelectPinnedInput(const std::string& name, ObjectId input) const;
  Result<VersionId> SelectVersion(const std::string& name, const VersionSelector& selector) const;
  Result<VersionId> SelectStep(NameId name, int64_t step) const;

  const ShardState& state_;
  const Catalog& catalog_;
  RaftGroupId shard_;
};

}  // namespace rostrum
