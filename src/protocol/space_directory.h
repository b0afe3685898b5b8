#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/contact.h"
#include "protocol/recovery_generation.h"
#include "protocol/shutdown_record.h"
#include "protocol/space_settings.h"
#include "rostrum/status.h"

namespace rostrum {

// The entries of a space directory that the launchers write.
inline constexpr std::string_view kLogDirectory = "logs";
inline constexpr std::string_view kProcessRecordDirectory = "processes";
// Holds the options of the last `up` that started a node or succeeded, which are the defaults of
// the next one.
inline constexpr std::string_view kSavedOptionsFile = "up-options.json";
inline constexpr std::string_view kNodeNamesFile = "node-names.json";
inline constexpr std::string_view kMemberListFile = "members.json";
inline constexpr std::string_view kUnfinishedRestoreFile = "restoring";
inline constexpr std::string_view kAncestryFile = "restored-from";

// Returns `path`, or $ROSTRUM_SPACE if `path` is empty, as an absolute path.
Result<std::filesystem::path> ResolveSpacePath(std::string_view path);

// Returns kUnavailable while `rostrum up --restore` runs, and after it has failed.
Status CheckRestoreIsFinished(const std::filesystem::path& space_path);

// Checks that the name, host and rack are UTF-8 text of at most 64 bytes. The rack may be empty.
Status ValidateContact(const NodeContact& contact);

// Percent-encodes the name of a node or host, for use as a file name. The result has no '.' or '/'.
std::string EscapeLabel(std::string_view label);

// The directory that holds a space's settings, token and contact files. Methods block on the
// filesystem and are thread-safe. docs/formats/space-directory.md describes the files.
class SpaceDirectory {
 public:
  // Returns kAlreadyExists if `path` holds a space.
  static Result<SpaceDirectory> Create(const std::filesystem::path& path,
                                       const SpaceSettings& settings);
  // Returns kNotFound if `path` does not hold a space yet. Both functions make the directory
  // private, and every read refuses a file that another user owns or can write.
  static Result<SpaceDirectory> Open(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  const SpaceSettings& settings() const { return settings_; }
  const SpaceToken& token() const { return token_; }
  // Returns 16 hexadecimal digits that identify the space and do not reveal its token.
  std::string GetId() const;
  // Returns a number that is equal on the hosts that share this directory, and differs in a copy.
  // It also changes with the mode or owner of the token.
  Result<uint64_t> GetDirectoryId() const;
  // Returns the subdirectory of `data_directory` for one node's files. Nodes and spaces that share
  // a data directory therefore never see one another's files.
  std::filesystem::path GetNodeDirectory(const std::filesystem::path& data_directory,
                                         std::string_view node_name) const;

  // Returns kPermissionDenied if another user can read the token, or owns a file of the space.
  Status CheckIsPrivate() const;

  // Records that the space has a controller, so that nodes with empty disks never form a second
  // one. Returns kAlreadyExists if that was recorded before.
  Status MarkInitialized() const;
  // True if MarkInitialized has succeeded, or if that cannot be determined.
  bool IsInitialized() const;
  // Returns kInvalidArgument if a setting that initialization fixes has been edited since.
  Status CheckFixedSettings() const;
  // Returns a generation above `last_generation` that no earlier call has returned, although the
  // nodes of an earlier recovery may all be gone.
  Result<RecoveryGeneration> ReserveRecoveryGeneration(RecoveryGeneration last_generation) const;
  // Keeps later recoveries above `last_generation`, which imported numbers carry.
  Status ExcludeRecoveryGenerations(RecoveryGeneration last_generation) const;
  // Deletes the files of the space and no others, so that Create succeeds again.
  Status Remove() const;

  // Does nothing if another process has written the node's contact since, and may still run.
  Status WriteShutdownRecord(std::string_view node_name, ShutdownRecord record) const;
  // A record is valid for one start, so this deletes it durably. Returns an empty one if there is
  // none, and omits the log positions of one that may have been restored from a backup.
  Result<ShutdownRecord> TakeShutdownRecord(std::string_view node_name) const;
  // True if the last process of the node has exited, and the replicas of `min_incarnation` or a
  // later one are flushed.
  bool HasShutdownRecord(std::string_view node_name, Incarnation min_incarnation = {}) const;

  // Records that `rostrum down` has saved the data. WriteContact deletes the mark.
  Status MarkStopped() const;
  bool IsMarkedStopped() const;

  // Deletes the node's contact file, and makes `rostrum up` omit it until the next WriteContact.
  Status MarkNodeRemoved(std::string_view node_name) const;
  bool IsNodeRemoved(std::string_view node_name) const;

  // A contact file can outlive its process, so a contact is a hint until a handshake confirms it.
  Status WriteContact(const NodeContact& contact) const;
  Result<NodeContact> ReadContact(std::string_view node_name) const;
  // Lists the nodes that have a contact file, without reading those files. A non-empty `host`
  // selects the nodes of that host.
  Result<std::vector<std::string>> ListNodeNames(std::string_view host = {}) const;

 private:
  SpaceDirectory() = default;

  std::filesystem::path path_;
  SpaceSettings settings_;
  SpaceToken token_{};
};

}  // namespace rostrum
