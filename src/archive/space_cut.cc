#include "archive/space_cut.h"

#include <algorithm>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "archive/cut_lease.h"
#include "archive/run_history.h"
#include "base/errors.h"
#include "client/client_impl.h"
#include "client/name_states.h"
#include "directory/state/map_update.h"
#include "directory/state/shard_reader.h"
#include "directory/state/shard_snapshot.h"
#include "protocol/admin_messages.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

// A change of leader ends a shard's pins. Each attempt keeps the objects of the earlier ones.
constexpr int kMaxAttemptCount = 8;
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(50);
// The attempts outlast the lease of an import that was killed before the first one.
static_assert(kFirstRetryDelay * ((1 << (kMaxAttemptCount - 1)) - 1) > kImportLeaseTime);

Result<ReplicaBytes> GetCapacity(Client::Impl& client, const ArchiveOptions& options) {
  const Result<SpaceStatus> status = client.Call(session::StatusRequest(), options.call);
  ROSTRUM_RETURN_IF_ERROR(status);
  ReplicaBytes capacity;
  for (const NodeStatus& node : status->nodes) {
    capacity.total += node.usage.capacity.limit_bytes;
    capacity.durable += node.usage.capacity.durable_limit_bytes;
    capacity.replica_count += node.usage.capacity.limit_copy_count;
  }
  return capacity;
}

// One attempt of CopyCut. Its methods fail with kRetired if another cut may succeed.
class CutCopier {
 public:
  CutCopier(Client& client, const std::set<std::string>& selected_streams,
            const ArchiveOptions& options, CutLease& lease)
      : client_(client::NameStateAccess::GetImpl(client)),
        selected_streams_(selected_streams),
        options_(options),
        lease_(lease) {}

  Result<CutContents> CopyContents(StoredObjects& stored_objects, CutSink& sink,
                                   ArchiveProgress& progress) {
    std::vector<ShardCut> shards(lease_.shards().begin(), lease_.shards().end());
    std::ranges::stable_sort(shards, std::greater(), &ShardCut::epoch);  // See ApplyNewestStreams.
    for (const ShardCut& shard : shards) {
      const auto state = std::make_unique<ShardState>();
      ROSTRUM_RETURN_IF_ERROR(ReadShardState(shard, *state));
      ROSTRUM_RETURN_IF_ERROR(sink.CheckShard(shard.shard, *state));
      ROSTRUM_RETURN_IF_ERROR(AddStreams(*state));
      ROSTRUM_RETURN_IF_ERROR(AddNames(*state, shard.log_time));
      contents_.log_position += shard.log_time / std::chrono::microseconds(1);
      lease_.RecordProgress(Duration::max());
    }
    contents_.epoch = newest_map_.value().epoch;
    ROSTRUM_RETURN_IF_ERROR(FinishStreams());
    for (const auto& [name, stream] : contents_.streams) {
      if (stream.has_unfinished_import) ROSTRUM_RETURN_IF_ERROR(sink.CheckInterruptedImport(name));
    }
    lease_.SetLiveBytes(live_bytes_);
    progress.lost_count = lost_count_;
    ROSTRUM_RETURN_IF_ERROR(CopyObjects(stored_objects, sink, progress));
    return std::move(contents_);
  }

  bool has_running_import() const { return has_running_import_; }

 private:
  struct PendingVersion {
    Duration age{};
    ArchiveManifest* stream = nullptr;
    size_t name_index = 0;
    size_t version_index = 0;
    CutSink::Holders holders;

    ArchivedName& GetName() const { return stream->names[name_index]; }
    ArchivedVersion& GetVersion() const { return GetName().versions[version_index]; }
  };

  Status ReadShardState(const ShardCut& shard, ShardState& state) {
    Bytes part;
    for (session::ReadCutRequest request{{shard.shard, shard.id}};;) {
      const Result<std::vector<Fragment>> fragments = client_.Call(request, options_.call);
      if (fragments.code() == ErrorCode::kNotFound)
        return {ErrorCode::kRetired, fragments.status().message()};
      ROSTRUM_RETURN_IF_ERROR(fragments);
      if (fragments->empty()) break;
      for (const Fragment& fragment : *fragments) {
        part.insert(part.end(), fragment.data.begin(), fragment.data.end());
        if (fragment.has_more) continue;
        ROSTRUM_RETURN_IF_ERROR(ShardRestorer::RestorePart(std::exchange(part, {}), state));
      }
      request.shard_request.first_index += fragments->size();
    }
    ApplyNewestStreams(state);
    while (state.IsSweeping()) state.ApplyEntry({state.time(), TickCommand(), kCurrentShardRules});
    return {};
  }

  // A change of a stream returns once every shard has applied it. One that only some had applied at
  // the cut is completed here, as the others would have completed it next.
  void ApplyNewestStreams(ShardState& state) {
    if (!newest_map_) newest_map_ = state.map();
    if (state.map().streams == newest_map_->streams) return;
    ClusterMap map = state.map();
    map.epoch = newest_map_->epoch;
    map.streams = newest_map_->streams;
    map.forgotten_deletion_epoch = newest_map_->forgotten_deletion_epoch;
    state.ApplyEntry({state.time(), MakeMapUpdate(state.map(), map, state.memory_budget_bytes()),
                      kCurrentShardRules});
  }

  // Returns null for a stream that is not selected.
  ArchiveManifest* OpenStream(const std::string& name) {
    if (selected_streams_.empty() || selected_streams_.contains(name)) {
      return &contents_.streams
                  .try_emplace(name,
                               ArchiveManifest{.stream_name = name,
                                               .is_declared = false,
                                               .space_tolerated_failures = tolerated_failures_})
                  .first->second;
    }
    contents_.omitted_streams.insert(name);
    return nullptr;
  }

  Status AddStreams(const ShardState& state) {
    generation_ = std::max(generation_, state.recovery().header().generation);
    tolerated_failures_ = state.map().tolerated_failures;
    for (const auto& [name, entry] : state.map().streams) {
      if (entry.state == StreamState::kDeleted) continue;
      if (ArchiveManifest* stream = OpenStream(name)) {
        stream->stream = entry;
        stream->is_declared = true;
      }
    }
    for (const auto& [name, run] : state.runs().last_deleted_runs()) {
      contents_.last_deleted_runs[name] = std::max(contents_.last_deleted_runs[name], run);
    }
    for (auto entry = state.runs().derived_streams().FindLowerBound(""); entry.IsValid();
         entry.Advance()) {
      if (ArchiveManifest* stream = OpenStream(entry.entry().key)) stream->runs.is_derived = true;
    }
    for (auto& [name, groups] : state.collective_groups().ExportGroups()) {
      if (ArchiveManifest* stream = OpenStream(name)) stream->collective_groups = std::move(groups);
    }
    for (const auto& [name, runs] : state.runs().streams()) {
      ArchiveManifest* stream = OpenStream(name);
      if (stream == nullptr) continue;
      shard_runs_[name].push_back(runs);
      if (!runs.import_renewal_time) continue;
      stream->has_unfinished_import = true;
      has_running_import_ = state.time() - *runs.import_renewal_time < kImportLeaseTime;
      if (has_running_import_)
        return MakeError(ErrorCode::kRetired, "stream {:?} is being imported", name);
    }
    return {};
  }

  // True if a shard has been recovered since the latest deletion of `stream`.
  bool WasRecovered(const ArchiveManifest& stream) const {
    const auto entry = newest_map_.value().streams.find(stream.stream_name);
    const Epoch deletion_epoch =
        entry == newest_map_.value().streams.end() ? Epoch{} : entry->second.deletion_epoch;
    return GetRecoveryGeneration(deletion_epoch) < generation_;
  }

  Status FinishStreams() {
    for (auto& [name, shards] : shard_runs_) {
      ArchiveManifest& stream = contents_.streams.at(name);
      shards.resize(lease_.shards().size());
      // An interrupted import may have sent the run record to only some shards.
      const auto lacks_record = [](const StreamRuns& runs) { return runs.record.revision == 0; };
      if (stream.has_unfinished_import && !std::ranges::all_of(shards, lacks_record))
        std::erase_if(shards, lacks_record);
      std::optional<RunHistory> history = MergeRuns(shards);
      if (!history) {
        return MakeError(ErrorCode::kRetired,
                         "stream {:?} was being rolled back at the time of the cut", name);
      }
      history->is_derived |= stream.runs.is_derived;
      history->has_steps_before_recovery = stream.runs.has_steps_before_recovery;
      history->has_run_before_recovery = std::ranges::any_of(shards, [&](const StreamRuns& runs) {
        return runs.HasRunBeforeRecovery(WasRecovered(stream) ? generation_ : RecoveryGeneration{});
      });
      stream.runs = *std::move(history);
      shards = std::vector<StreamRuns>();
      ROSTRUM_RETURN_IF_ERROR(CheckRunHistorySize(stream));
    }
    for (ArchiveManifest* stream : streams_with_earlier_steps_)
      stream->runs.has_steps_before_recovery |= WasRecovered(*stream);
    // With this flag, the new space exempts every version of the copy.
    for (auto& [name, stream] : contents_.streams)
      stream.stream.exempts_earlier_versions = streams_with_exempt_versions_.contains(&stream);
    for (const std::string& name : selected_streams_) {
      if (contents_.streams.contains(name)) continue;
      return MakeError(ErrorCode::kNotFound, "stream {:?} has neither names nor settings", name);
    }
    return {};
  }

  Status AddNames(const ShardState& state, Duration cut_time) {
    for (ListNameStatesRequest request{.pattern = "*", .includes_history = true};;) {
      NameStatePage page = ShardReader(state).Read(request);
      if (page.has_more) request.start_after = page.names.back().name;
      for (NameState& name : page.names) {
        CountLiveBytes(state, name.name);
        ArchiveManifest* stream = OpenStream(std::string(GetStreamName(name.name)));
        if (stream == nullptr) continue;
        stream->names.push_back({std::move(name)});
        ROSTRUM_RETURN_IF_ERROR(AddVersionsOfLastName(*stream, state, cut_time));
      }
      if (!page.has_more) return {};
    }
  }

  void CountLiveBytes(const ShardState& state, const std::string& name) {
    const std::optional<NameId> name_id = state.catalog().FindName(name);
    if (!name_id) return;
    const Protection protection = state.map().GetProtection(name);
    for (const VersionId id : state.catalog().GetVersions(*name_id)) {
      const VersionRow& row = state.catalog().GetVersion(id);
      const uint64_t replica_count =
          std::min<uint64_t>(row.replicas.size(), protection.replica_count);
      live_bytes_.AddReplicas(row.size * replica_count, protection.durability);
      live_bytes_.replica_count += replica_count;
    }
  }

  Status AddVersionsOfLastName(ArchiveManifest& stream, const ShardState& state,
                               Duration cut_time) {
    ArchivedName& name = stream.names.back();
    const Catalog& catalog = state.catalog();
    const std::optional<NameId> name_id = catalog.FindName(name.state.name);
    if (!name_id) return {};
    for (const VersionId id : catalog.GetVersions(*name_id)) {
      const VersionRow& row = catalog.GetVersion(id);
      if (row.IsLossCurrent(state.map())) {
        ROSTRUM_RETURN_IF_ERROR(SkipLostVersion(name.state.name, row.version));
        continue;
      }
      pending_versions_.push_back(
          {cut_time - row.commit_time, &stream, stream.names.size() - 1, name.versions.size()});
      const LookupRequest lookup{.name = name.state.name, .selector = {row.version}};
      const Result<VersionRecord> record = ShardReader(state).Read(lookup);
      ROSTRUM_RETURN_IF_ERROR(record);
      for (const ReplicaId& replica : record->replicas)
        pending_versions_.back().holders.push_back(replica.node);
      if (state.retention().IsExempt(id)) streams_with_exempt_versions_.insert(&stream);
      if (record->metadata.step) {
        if (row.commit_time < state.recovery_time()) streams_with_earlier_steps_.insert(&stream);
        stream.runs.has_steps_before_recovery |=
            row.commit_time <= state.runs().GetStream(stream.stream_name).imported_recovery_time;
      }
      name.versions.push_back({.version = row.version,
                               .metadata = record->metadata,
                               .size = row.size,
                               .checksum = row.checksum,
                               .object = row.object});
    }
    return {};
  }

  Status SkipLostVersion(const std::string& name, Version version) {
    ++lost_count_;
    if (options_.skip_lost) return {};
    return MakeError(ErrorCode::kLost,
                     "version {} of {:?} is lost; `rostrum ls --versions --state lost` lists such "
                     "versions, and `rostrum retire PATTERN --lost` gives them up",
                     version, name);
  }

  // The oldest versions retire first, so they are copied first.
  Status CopyObjects(StoredObjects& stored_objects, CutSink& sink, ArchiveProgress& progress) {
    progress.total_byte_count = progress.byte_count;
    progress.reused_count = std::erase_if(pending_versions_, [&](const PendingVersion& pending) {
      ArchivedVersion& version = pending.GetVersion();
      const auto stored = stored_objects.find(version.object);
      if (stored == stored_objects.end() || stored->second.checksum != version.checksum) {
        progress.total_byte_count += version.size;
        return false;
      }
      version.pack = stored->second.location.pack;
      version.offset = stored->second.location.offset;
      return true;
    });
    std::ranges::sort(pending_versions_, std::greater(), &PendingVersion::age);

    std::vector<CutVersion> versions;
    std::vector<CutSink::Holders> holders;
    versions.reserve(pending_versions_.size());
    holders.reserve(pending_versions_.size());
    for (PendingVersion& pending : pending_versions_) {
      const ArchivedVersion& version = pending.GetVersion();
      versions.push_back({pending.GetName().state.name, version.version, version.object,
                          version.size, version.checksum});
      holders.push_back(std::move(pending.holders));
    }

    std::mutex mutex;
    std::vector<bool> is_copied(pending_versions_.size());
    size_t first_uncopied_index = 0;
    return sink.WriteObjects(versions, holders, [&](size_t index, PackLocation location) {
      const std::lock_guard lock(mutex);
      ArchivedVersion& version = pending_versions_[index].GetVersion();
      version.pack = location.pack;
      version.offset = location.offset;
      stored_objects[version.object] = {version.checksum, location};
      is_copied[index] = true;
      while (first_uncopied_index + 1 < is_copied.size() && is_copied[first_uncopied_index]) {
        ++first_uncopied_index;
      }
      lease_.RecordProgress(pending_versions_[first_uncopied_index].age);
      return CountVersion(version.size, options_, progress);
    });
  }

  Client::Impl& client_;
  const std::set<std::string>& selected_streams_;
  const ArchiveOptions& options_;
  CutLease& lease_;
  std::optional<ClusterMap> newest_map_;
  std::map<std::string, std::vector<StreamRuns>> shard_runs_;
  RecoveryGeneration generation_{};  // The highest of the shards.
  // These have a version with a step from before the latest recovery of any group.
  std::set<ArchiveManifest*> streams_with_earlier_steps_;
  std::set<ArchiveManifest*> streams_with_exempt_versions_;
  CutContents contents_;
  std::vector<PendingVersion> pending_versions_;
  bool has_running_import_ = false;
  uint64_t lost_count_ = 0;
  uint32_t tolerated_failures_ = 0;
  ReplicaBytes live_bytes_;  // Also of the omitted streams.
};

}  // namespace

Result<CutContents> CopyCut(Client& client, const std::set<std::string>& streams,
                            const ArchiveOptions& options, StoredObjects stored_objects,
                            CutSink& sink, ArchiveProgress& progress) {
  for (const std::string& name : streams) ROSTRUM_RETURN_IF_ERROR(ValidateStreamName(name));
  Client::Impl& impl = client::NameStateAccess::GetImpl(client);
  const Result<ReplicaBytes> capacity = GetCapacity(impl, options);
  ROSTRUM_RETURN_IF_ERROR(capacity);
  for (int attempt_number = 1;; ++attempt_number) {
    Result<session::SpaceCut> cut = impl.Call(
        session::TakeCutRequest{.skips_lost_shards = options.skip_lost, .streams = streams},
        options.call);
    ROSTRUM_RETURN_IF_ERROR(cut);
    progress.lost_shard_count = cut->lost_shard_count;
    CutLease lease(client, options, std::move(cut->shards), *capacity);
    CutCopier copier(client, streams, options, lease);
    Result<CutContents> contents = copier.CopyContents(stored_objects, sink, progress);
    if (contents.code() != ErrorCode::kRetired) return contents;
    ROSTRUM_RETURN_IF_ERROR(lease.CheckLimit());
    if (attempt_number == kMaxAttemptCount) {
      if (!copier.has_running_import()) return contents;
      return Status(ErrorCode::kUnavailable, contents.status().message());
    }
    std::this_thread::sleep_for(kFirstRetryDelay * (1 << (attempt_number - 1)));
  }
}

}  // namespace rostrum
