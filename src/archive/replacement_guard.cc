#include "archive/replacement_guard.h"

#include <optional>

#include "base/errors.h"
#include "directory/state/shard_state.h"

namespace rostrum {
namespace {

// True if the space began with `stream` as the previous checkpoint has it, or as it was later.
bool InheritsStream(const ReplacementGuard& guard, const std::string& stream) {
  if (!guard.ancestry) return false;
  const auto entry = guard.ancestry->find(guard.previous.space_id);
  return entry != guard.ancestry->end() && entry->second.generation == guard.previous.generation &&
         entry->second.log_position >= guard.previous.log_position &&
         (guard.previous.log_position != 0 || entry->second.log_position != 0 ||
          entry->second.file_checksum == guard.previous.file_checksum) &&
         !entry->second.omitted_streams.contains(stream);
}

// True for a checkpoint of release 0.2, if the space may have been restored from it without a
// record that identifies it.
bool IsAncestryUnknown(const ReplacementGuard& guard) {
  if (guard.previous.log_position != 0) return false;
  if (!guard.ancestry) return true;
  const auto entry = guard.ancestry->find(guard.previous.space_id);
  return entry != guard.ancestry->end() && entry->second.manifest_checksum != 0;
}

// Returns a version of another space's checkpoint that this space neither has nor has retired.
std::optional<Version> FindMissingVersion(const ShardState& state, const ArchivedName& name,
                                          bool is_inherited) {
  if (is_inherited && state.map().MayBeDeletedAfter(name.state.name, Epoch{})) return std::nullopt;
  const Catalog& catalog = state.catalog();
  const std::optional<NameId> name_id = catalog.ReadName(name.state.name);
  if (!name_id || catalog.GetName(*name_id).latest_version < name.state.latest_version) {
    return name.state.latest_version;
  }
  if (is_inherited) return std::nullopt;
  for (const ArchivedVersion& version : name.versions) {
    const std::optional<VersionId> id = catalog.FindVersion(*name_id, version.version);
    if (!id || catalog.GetVersion(*id).checksum != version.checksum) return version.version;
  }
  return std::nullopt;
}

// Returns a version that only the entries which a recovery has lost had recorded.
std::optional<Version> FindUnknownVersion(const ShardState& state, const ArchivedName& name) {
  if (name.versions.empty()) return std::nullopt;
  const Version version = name.versions.back().version;
  const std::optional<NameId> id = state.catalog().ReadName(name.state.name);
  const NameRow* row = id ? &state.catalog().GetName(*id) : nullptr;
  if (state.recovery().CheckIsKnown(name.state.name, row, {version}).ok()) return std::nullopt;
  return version;
}

// Fails if the space cannot read a version of `name`, which the new checkpoint would omit.
Status CheckOmittedName(const ReplacementGuard& guard, const ShardState& state,
                        const ArchivedName& name) {
  const std::optional<NameId> name_id = state.catalog().FindName(name.state.name);
  if (!name_id) return {};
  for (const ArchivedVersion& version : name.versions) {
    const std::optional<VersionId> id = state.catalog().FindVersion(*name_id, version.version);
    const Health health = id ? state.replicas().GetHealth(*id) : Health::kProtected;
    if (health == Health::kLost) {
      return MakeError(ErrorCode::kLost,
                       "{:?} holds the only readable copy of version {} of {:?}, whose stream "
                       "--stream omits; choose another directory, or retire the version",
                       guard.directory.string(), version.version, name.state.name);
    }
    if (health == Health::kUnavailable) {
      return MakeError(ErrorCode::kUnavailable,
                       "{:?} holds version {} of {:?}, whose stream --stream omits, and which the "
                       "space cannot read now; repeat the command, or choose another directory",
                       guard.directory.string(), version.version, name.state.name);
    }
  }
  return {};
}

Status CheckName(const ReplacementGuard& guard, const ShardState& state, const std::string& stream,
                 const ArchivedName& name, bool is_inherited) {
  const bool is_same_space = guard.previous.space_id == guard.space_id;
  const bool was_recovered = state.recovery().header().generation >
                             (is_same_space ? guard.previous.generation : RecoveryGeneration{});
  const Epoch deletion_epoch = state.map().GetStream(stream).deletion_epoch;
  const bool was_deleted_since =
      is_same_space ? guard.previous.epoch != Epoch{} && deletion_epoch > guard.previous.epoch
                    : is_inherited && deletion_epoch != Epoch{};
  if (const auto version =
          was_recovered && !was_deleted_since ? FindUnknownVersion(state, name) : std::nullopt) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "{:?} holds version {} of {:?}, which this space lacks since `rostrum "
                     "recover`; start with `rostrum up --restore`, choose another directory, or "
                     "delete the stream",
                     guard.directory.string(), *version, name.state.name);
  }
  if (const auto version =
          is_same_space ? std::nullopt : FindMissingVersion(state, name, is_inherited)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "{:?} holds a checkpoint of another space, with version {} of {:?}, which "
                     "this space lacks; start with `rostrum up --restore`, or choose another "
                     "directory",
                     guard.directory.string(), *version, name.state.name);
  }
  // In a selected stream, the copy of such a version fails.
  const bool is_omitted =
      !guard.selected_streams.empty() && !guard.selected_streams.contains(stream);
  return is_omitted ? CheckOmittedName(guard, state, name) : Status();
}

}  // namespace

Result<bool> ReplacementGuard::CheckShard(RaftGroupId shard, const ShardState& state) const {
  const bool is_ancestry_unknown = IsAncestryUnknown(*this);
  bool must_keep_files = false;
  for (const ArchiveManifest& stream : previous.streams) {
    for (const ArchivedName& name : stream.names) {
      if (state.map().GetShard(name.state.name) != shard) continue;
      Status status = CheckName(*this, state, stream.stream_name, name,
                                InheritsStream(*this, stream.stream_name));
      if (!status.ok() && is_ancestry_unknown) {
        must_keep_files = true;
        status = CheckName(*this, state, stream.stream_name, name, /*is_inherited=*/true);
      }
      ROSTRUM_RETURN_IF_ERROR(status);
    }
  }
  return must_keep_files;
}

Status ReplacementGuard::CheckGeneration(RecoveryGeneration generation) const {
  if (previous.space_id != space_id || generation >= previous.generation) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "{:?} holds a checkpoint from after a `rostrum recover` in which these nodes "
                   "took no part; connect them to the recovered space, or choose another directory",
                   directory.string());
}

SpaceAncestry ExtendAncestry(const CheckpointManifest& manifest) {
  SpaceAncestry ancestry = manifest.ancestry;
  ancestry[manifest.space_id] = {.generation = manifest.generation,
                                 .log_position = manifest.log_position,
                                 .file_checksum = manifest.file_checksum};
  for (auto& [space_id, checkpoint] : ancestry) {
    checkpoint.omitted_streams.insert(manifest.omitted_streams.begin(),
                                      manifest.omitted_streams.end());
  }
  return ancestry;
}

}  // namespace rostrum
