#include "protocol/space_directory.h"

#include <fcntl.h>
#include <sodium.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/file_access.h"
#include "base/trusted_files.h"
#include "protocol/codec.h"
#include "protocol/json_file.h"
#include "protocol/names.h"

namespace rostrum {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Endpoint, address, port, other_addresses)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeContact, name, host, rack, endpoint, socket_name, pid)

namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSettingsFile = "settings.toml";
constexpr std::string_view kTokenFile = "token";
constexpr std::string_view kInitializedFile = "initialized";
constexpr std::string_view kContactsDirectory = "contacts";
// Indexes the contacts by host, so that a client finds its local node without a scan of all nodes.
constexpr std::string_view kHostsDirectory = "contacts-by-host";
constexpr std::string_view kShutdownDirectory = "shutdown-records";
constexpr std::string_view kRemovedDirectory = "removed-nodes";
constexpr std::string_view kStoppedFile = "stopped";
// Before release 0.5, the file had only the log positions, which start with 0 only if they end
// there.
constexpr std::string_view kShutdownRecordHeader("\0rostrum-shutdown", 17);
constexpr uint64_t kMaxFileBytes = 64 * kKiB;

// Returns no value if `file_name` is not a result of EscapeLabel, such as a temporary file.
std::optional<std::string> UnescapeLabel(std::string_view file_name) {
  std::string label;
  for (size_t index = 0; index < file_name.size(); ++index) {
    auto byte = static_cast<uint8_t>(file_name[index]);
    if (byte == '%') {
      const std::string_view digits = file_name.substr(index + 1, 2);
      std::from_chars(digits.begin(), digits.end(), byte, 16);
      index += digits.size();
    }
    label += static_cast<char>(byte);
  }
  return EscapeLabel(label) == file_name ? std::optional(label) : std::nullopt;
}

std::string FormatHex(ByteView bytes) {
  return boost::algorithm::hex_lower(std::string(AsText(bytes)));
}

std::string GenerateRandomHex(size_t byte_count) {
  Bytes bytes(byte_count);
  randombytes_buf(bytes.data(), bytes.size());
  return FormatHex(bytes);
}

// Gives the file `source` the name `path`, unless that exists. Sets errno on failure.
bool LinkExclusively(const fs::path& source, const fs::path& path) {
  if (link(source.c_str(), path.c_str()) == 0) return true;
  // On NFS, link(2) can succeed and report an error.
  std::error_code error;
  if (fs::equivalent(source, path, error)) return true;
  // Without hard links, the file is empty for a moment.
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  return file.IsOpen() && rename(source.c_str(), path.c_str()) == 0;
}

// Creates `path` with all of `text`, or returns kAlreadyExists.
Status CreateFileExclusively(const fs::path& path, std::string_view text) {
  Status exists = MakeError(ErrorCode::kAlreadyExists, "{:?} exists", path.string());
  if (access(path.c_str(), F_OK) == 0) return exists;
  const fs::path temporary_path = path.string() + ".tmp-" + GenerateRandomHex(8);
  ROSTRUM_RETURN_IF_ERROR(WriteFileAtomically(temporary_path, AsBytes(text)));
  Status status;
  if (!LinkExclusively(temporary_path, path)) {
    status = errno == EEXIST ? exists : MakeSystemError("link " + path.string());
  }
  unlink(temporary_path.c_str());
  return status.ok() ? SyncDirectory(path.parent_path()) : status;
}

// Unlike stat(2), open(2) revalidates an entry that an NFS client has cached.
bool CanOpenFile(const fs::path& path) { return OpenFile(path, O_RDONLY).ok(); }

Status RemoveFile(const fs::path& path) {
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return MakeSystemError("unlink " + path.string());
}

Status CheckFilesArePrivate(const fs::path& directory) {
  for (const std::string_view name :
       {kTokenFile, kSettingsFile, kInitializedFile, kStoppedFile, kSavedOptionsFile,
        kContactsDirectory, kHostsDirectory, kShutdownDirectory, kRemovedDirectory,
        kRecoveriesDirectory, kUnfinishedRestoreFile, kAncestryFile, kProcessRecordDirectory,
        kLogDirectory, kNodeNamesFile, kMemberListFile}) {
    const fs::path path = directory / name;
    const Status ownership = CheckIsOwned(path);
    if (ownership.code() != ErrorCode::kNotFound) ROSTRUM_RETURN_IF_ERROR(ownership);
    struct stat target {};
    if (name == kTokenFile && stat(path.c_str(), &target) == 0 &&
        (target.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "{:?} has mode {:04o}, so other users may know this secret; use a new space "
                       "directory, or set mode 0600 if none has read it",
                       path.string(), target.st_mode & ALLPERMS);
    }
  }
  return {};
}

// The removal of the space would delete these entries, with everything in them.
Status CheckHasNoForeignEntries(const fs::path& directory) {
  for (const std::string_view name :
       {kContactsDirectory, kHostsDirectory, kShutdownDirectory, kRemovedDirectory,
        kRecoveriesDirectory, kStoppedFile, kInitializedFile, kUnfinishedRestoreFile, kAncestryFile,
        kSavedOptionsFile, kNodeNamesFile, kMemberListFile}) {
    std::error_code error;
    // A space, also one that is being created at this moment, writes its token first.
    if (fs::is_empty(directory / name, error) || error || CanOpenFile(directory / kTokenFile) ||
        CanOpenFile(directory / kSettingsFile)) {
      continue;
    }
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} exists, and a space needs that name; move it, or pass another --space",
                     (directory / name).string());
  }
  return {};
}

Result<SpaceSettings> ReadSettings(const fs::path& path) {
  const Result<Bytes> text = ReadTrustedFile(path, kMaxFileBytes);
  ROSTRUM_RETURN_IF_ERROR(text);
  if (text->empty()) return MakeError(ErrorCode::kNotFound, "{:?} is empty", path.string());
  Result<SpaceSettings> settings = ParseSettings(AsText(*text));
  if (settings.ok()) return settings;
  return MakeError(settings.code(), "{:?}: {}", path.string(), settings.status().message());
}

// An empty settings file has the code kNotFound before the space is initialized, because Create
// leaves it empty for a moment on a filesystem without hard links.
Result<SpaceSettings> ReadSpaceSettings(const fs::path& directory) {
  const fs::path path = directory / kSettingsFile;
  Result<SpaceSettings> settings = ReadSettings(path);
  if (settings.code() != ErrorCode::kNotFound) return settings;
  if (!CanOpenFile(path)) {
    return MakeError(ErrorCode::kNotFound,
                     "{:?} holds no space; run `rostrum up` or `rostrum create`",
                     directory.string());
  }
  if (CanOpenFile(directory / kInitializedFile)) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is empty; copy {:?} over it", path.string(),
                     (directory / kInitializedFile).string());
  }
  return MakeError(ErrorCode::kNotFound,
                   "{:?} is empty; delete it, unless another command is creating the space",
                   path.string());
}

Result<SpaceToken> ReadToken(const fs::path& path) {
  const Result<Bytes> text = ReadTrustedFile(path, kMaxFileBytes);
  ROSTRUM_RETURN_IF_ERROR(text);
  SpaceToken token{};
  size_t byte_count = 0;
  const int result =
      sodium_hex2bin(reinterpret_cast<unsigned char*>(token.data()), token.size(),
                     AsText(*text).data(), text->size(), " \r\n", &byte_count, nullptr);
  if (result == 0 && byte_count == token.size()) return token;
  return MakeError(ErrorCode::kInvalidArgument, "{:?} must hold {} hexadecimal digits",
                   path.string(), 2 * token.size());
}

// A node can outlive its space, and the directory may hold the next one by then.
Status CheckIsNotReplaced(const SpaceDirectory& space) {
  const Result<SpaceToken> token = ReadToken(space.path() / kTokenFile);
  if (token.code() == ErrorCode::kNotFound) return {};
  ROSTRUM_RETURN_IF_ERROR(token);
  if (*token == space.token()) return {};
  return MakeError(ErrorCode::kAlreadyExists, "{:?} now holds another space",
                   space.path().string());
}

// Returns an empty record for a damaged file, which is always safe for a start.
ShutdownRecord DecodeShutdownRecord(const Bytes& contents) {
  if (!AsText(contents).starts_with(kShutdownRecordHeader)) return {.log_positions = contents};
  const auto record =
      Decode<ShutdownRecord>(ByteView(contents).subspan(kShutdownRecordHeader.size()));
  return record.ok() ? *record : ShutdownRecord();
}

// Differs in a copy of the directory. Unlike GetDirectoryId, it outlasts chmod(2) and utime(2).
Result<uint64_t> ReadTokenFileId(const SpaceDirectory& space) {
  const fs::path path = space.path() / kTokenFile;
  struct statx token {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &token) != 0)
    return MakeSystemError("statx " + path.string());
  return ComputeChecksum(AsBytes(
      fmt::format("{} {} {}", token.stx_ino, token.stx_btime.tv_sec, token.stx_btime.tv_nsec)));
}

// Earlier releases also stored positions in a directory that no other node shared.
bool MayBeRestoredCopy(const SpaceDirectory& space, const ShutdownRecord& record) {
  if (record.socket_name.empty()) {
    const Result<std::vector<std::string>> names = space.ListNodeNames();
    return !names.ok() || names->size() <= 1;
  }
  const Result<uint64_t> directory_id = ReadTokenFileId(space);
  return !directory_id.ok() || *directory_id != record.space_directory_id;
}

bool IsOfEarlierProcess(const SpaceDirectory& space, std::string_view node_name,
                        const ShutdownRecord& record) {
  const Result<NodeContact> contact = space.ReadContact(node_name);
  return contact.ok() && contact->socket_name != record.socket_name;
}

}  // namespace

Result<fs::path> ResolveSpacePath(std::string_view path) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Rostrum never modifies the environment.
  const char* variable = std::getenv("ROSTRUM_SPACE");
  if (path.empty() && variable != nullptr) path = variable;
  if (path.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "no space directory was given; pass --space or set ROSTRUM_SPACE");
  }
  std::error_code error;
  fs::path absolute_path = fs::absolute(path, error);
  if (!error) return absolute_path;
  return MakeError(ErrorCode::kInvalidArgument, "space {:?}: {}", path, error.message());
}

Status CheckRestoreIsFinished(const fs::path& space_path) {
  const Status status = ReadTrustedFile(space_path / kUnfinishedRestoreFile, 0).status();
  if (status.code() == ErrorCode::kNotFound) return {};
  ROSTRUM_RETURN_IF_ERROR(status);
  return MakeError(ErrorCode::kUnavailable,
                   "the restore of space {:?} has not finished; if it failed, run `rostrum down "
                   "--discard`, and then `rostrum up --restore` again",
                   space_path.string());
}

std::string EscapeLabel(std::string_view label) {
  std::string file_name;
  for (const char character : label) {
    const bool is_safe =
        std::isalnum(character, std::locale::classic()) || character == '-' || character == '_';
    file_name += is_safe ? std::string(1, character)
                         : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return file_name;
}

Status ValidateContact(const NodeContact& contact) {
  ROSTRUM_RETURN_IF_ERROR(ValidateLabel("node name", contact.name));
  ROSTRUM_RETURN_IF_ERROR(ValidateLabel("host", contact.host));
  return contact.rack.empty() ? Status() : ValidateLabel("rack", contact.rack);
}

Result<SpaceDirectory> SpaceDirectory::Create(const fs::path& path, const SpaceSettings& settings) {
  ROSTRUM_RETURN_IF_ERROR(ValidateSettings(settings));
  ROSTRUM_CHECK(sodium_init() >= 0);
  ROSTRUM_RETURN_IF_ERROR(PreparePrivateDirectory(path));
  ROSTRUM_RETURN_IF_ERROR(CheckFilesArePrivate(path));
  ROSTRUM_RETURN_IF_ERROR(CheckHasNoForeignEntries(path));
  // The settings file is the commit point, so the token of an interrupted Create is reused.
  // A space that has lost its token gets no new one, which would end its running nodes.
  if (!CanOpenFile(path / kSettingsFile)) {
    const Status status =
        CreateFileExclusively(path / kTokenFile, GenerateRandomHex(sizeof(SpaceToken)) + "\n");
    if (!status.ok() && status.code() != ErrorCode::kAlreadyExists) return status;
  }
  const Status status = CreateFileExclusively(path / kSettingsFile, FormatSettings(settings));
  if (status.code() == ErrorCode::kAlreadyExists) {
    const Status cause = ReadSpaceSettings(path).status();
    if (!cause.ok()) return Status(status.code(), cause.message());
    return MakeError(status.code(), "{:?} already holds a space", path.string());
  }
  ROSTRUM_RETURN_IF_ERROR(status);
  return Open(path);
}

Result<SpaceDirectory> SpaceDirectory::Open(const fs::path& path) {
  ROSTRUM_CHECK(sodium_init() >= 0);
  if (access((path / kTokenFile).c_str(), R_OK) != 0 && errno == EACCES) {
    return MakeError(ErrorCode::kPermissionDenied, "this user may not read the token of space {:?}",
                     path.string());
  }
  const Result<SpaceSettings> settings = ReadSpaceSettings(path);
  ROSTRUM_RETURN_IF_ERROR(settings);
  const Result<SpaceToken> token = ReadToken(path / kTokenFile);
  ROSTRUM_RETURN_IF_ERROR(token);
  // This follows the reads, so that a mistyped path keeps its mode. Releases before 0.5 left the
  // mode of an existing directory unchanged.
  ROSTRUM_RETURN_IF_ERROR(OpenPrivateDirectory(path));
  SpaceDirectory space;
  space.path_ = path;
  space.settings_ = *settings;
  space.token_ = *token;
  return space;
}

std::string SpaceDirectory::GetId() const {
  std::array<unsigned char, crypto_generichash_BYTES> digest{};
  crypto_generichash(digest.data(), digest.size(),
                     reinterpret_cast<const unsigned char*>(token_.data()), token_.size(), nullptr,
                     0);
  return FormatHex(std::as_bytes(std::span(digest).first(8)));
}

Result<uint64_t> SpaceDirectory::GetDirectoryId() const {
  // No copy can preserve the time of the last status change.
  const fs::path path = path_ / kTokenFile;
  struct stat token {};
  if (stat(path.c_str(), &token) != 0) return MakeSystemError("stat " + path.string());
  return ComputeChecksum(
      AsBytes(fmt::format("{} {} {}", token.st_ino, token.st_ctim.tv_sec, token.st_ctim.tv_nsec)));
}

fs::path SpaceDirectory::GetNodeDirectory(const fs::path& data_directory,
                                          std::string_view node_name) const {
  return data_directory / (EscapeLabel(node_name) + "." + GetId());
}

Status SpaceDirectory::CheckIsPrivate() const { return CheckFilesArePrivate(path_); }

bool SpaceDirectory::IsInitialized() const {
  // Opening the directory makes an NFS client drop a cached absence of the file.
  return !CanOpenFile(path_) ||
         OpenFile(path_ / kInitializedFile, O_RDONLY).code() != ErrorCode::kNotFound;
}

Status SpaceDirectory::MarkInitialized() const {
  return CreateFileExclusively(path_ / kInitializedFile, FormatSettings(settings_));
}

Status SpaceDirectory::CheckFixedSettings() const {
  const Result<SpaceSettings> initial = ReadSettings(path_ / kInitializedFile);
  if (initial.code() == ErrorCode::kNotFound) return {};
  ROSTRUM_RETURN_IF_ERROR(initial);
  const auto get_fixed_settings = [](const SpaceSettings& settings) {
    return std::tuple(settings.tolerated_failures, settings.failure_domain, settings.shard_count);
  };
  if (get_fixed_settings(*initial) == get_fixed_settings(settings_)) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "tolerated_failures, failure_domain and shard_count cannot change after "
                   "`rostrum init`; restore them in {:?} from {:?}",
                   (path_ / kSettingsFile).string(), (path_ / kInitializedFile).string());
}

Result<RecoveryGeneration> SpaceDirectory::ReserveRecoveryGeneration(
    RecoveryGeneration last_generation) const {
  const fs::path directory = path_ / kRecoveriesDirectory;
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  for (auto generation = GetSuccessor(last_generation);; generation = GetSuccessor(generation)) {
    const Status status =
        CreateFileExclusively(directory / std::to_string(ToInteger(generation)), "");
    if (status.ok()) return generation;
    if (status.code() != ErrorCode::kAlreadyExists) return status;
  }
}

Status SpaceDirectory::ExcludeRecoveryGenerations(RecoveryGeneration last_generation) const {
  const fs::path directory = path_ / kRecoveriesDirectory;
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  for (uint32_t number = 1; number <= ToInteger(last_generation); ++number) {
    const Status status = CreateFileExclusively(directory / std::to_string(number), "");
    if (status.code() != ErrorCode::kAlreadyExists) ROSTRUM_RETURN_IF_ERROR(status);
  }
  return {};
}

Status SpaceDirectory::Remove() const {
  // An interrupted removal must not leave a usable token without the `initialized` file.
  for (const std::string_view name :
       {kHostsDirectory, kContactsDirectory, kShutdownDirectory, kRemovedDirectory,
        kRecoveriesDirectory, kStoppedFile, kMemberListFile, kSettingsFile, kTokenFile,
        kInitializedFile}) {
    ROSTRUM_RETURN_IF_ERROR(CheckIsNotReplaced(*this));
    ROSTRUM_RETURN_IF_ERROR(RemoveRecursively(path_ / name));
  }
  return {};
}

Status SpaceDirectory::WriteShutdownRecord(std::string_view node_name,
                                           ShutdownRecord record) const {
  ROSTRUM_RETURN_IF_ERROR(CheckIsNotReplaced(*this));
  if (IsOfEarlierProcess(*this, node_name, record)) return {};
  if (const Result<uint64_t> id = ReadTokenFileId(*this); id.ok()) record.space_directory_id = *id;
  const std::string contents = fmt::format("{}{}", kShutdownRecordHeader, AsText(Encode(record)));
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path_ / kShutdownDirectory));
  return WriteFileAtomically(path_ / kShutdownDirectory / EscapeLabel(node_name),
                             AsBytes(contents));
}

Result<ShutdownRecord> SpaceDirectory::TakeShutdownRecord(std::string_view node_name) const {
  const fs::path path = path_ / kShutdownDirectory / EscapeLabel(node_name);
  const Result<Bytes> contents = ReadTrustedFile(path, kMaxFileBytes);
  if (contents.code() == ErrorCode::kNotFound) return ShutdownRecord();
  ROSTRUM_RETURN_IF_ERROR(contents);
  if (unlink(path.c_str()) != 0) return MakeSystemError("unlink " + path.string());
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(path.parent_path()));
  ShutdownRecord record = DecodeShutdownRecord(*contents);
  if (MayBeRestoredCopy(*this, record)) record.log_positions.clear();
  return record;
}

bool SpaceDirectory::HasShutdownRecord(std::string_view node_name,
                                       Incarnation min_incarnation) const {
  if (!CanOpenFile(path_ / kShutdownDirectory)) return false;
  const Result<Bytes> contents =
      ReadTrustedFile(path_ / kShutdownDirectory / EscapeLabel(node_name), kMaxFileBytes);
  if (!contents.ok()) return false;
  const ShutdownRecord record = DecodeShutdownRecord(*contents);
  if (record.socket_name.empty()) return !record.log_positions.empty();
  return record.incarnation >= min_incarnation && !IsOfEarlierProcess(*this, node_name, record);
}

Status SpaceDirectory::MarkStopped() const {
  return OpenTrustedFile(path_ / kStoppedFile, O_WRONLY | O_CREAT).status();
}

bool SpaceDirectory::IsMarkedStopped() const { return CanOpenFile(path_ / kStoppedFile); }

Status SpaceDirectory::MarkNodeRemoved(std::string_view node_name) const {
  ROSTRUM_RETURN_IF_ERROR(CheckIsNotReplaced(*this));
  const std::string file_name = EscapeLabel(node_name);
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path_ / kRemovedDirectory));
  ROSTRUM_RETURN_IF_ERROR(
      OpenTrustedFile(path_ / kRemovedDirectory / file_name, O_WRONLY | O_CREAT));
  if (const Result<NodeContact> contact = ReadContact(node_name); contact.ok())
    unlink((path_ / kHostsDirectory / EscapeLabel(contact->host) / file_name).c_str());
  return RemoveFile(path_ / kContactsDirectory / file_name);
}

bool SpaceDirectory::IsNodeRemoved(std::string_view node_name) const {
  return CanOpenFile(path_ / kRemovedDirectory / EscapeLabel(node_name));
}

Status SpaceDirectory::WriteContact(const NodeContact& contact) const {
  ROSTRUM_RETURN_IF_ERROR(ValidateContact(contact));
  ROSTRUM_RETURN_IF_ERROR(CheckIsNotReplaced(*this));
  const std::string file_name = EscapeLabel(contact.name);
  std::ignore = CanOpenFile(path_);  // As in IsInitialized.
  ROSTRUM_RETURN_IF_ERROR(RemoveFile(path_ / kStoppedFile));
  ROSTRUM_RETURN_IF_ERROR(RemoveFile(path_ / kRemovedDirectory / file_name));
  const Result<NodeContact> previous = ReadContact(contact.name);
  if (previous.ok() && previous->host != contact.host) {
    unlink((path_ / kHostsDirectory / EscapeLabel(previous->host) / file_name).c_str());
  }
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path_ / kContactsDirectory));
  ROSTRUM_RETURN_IF_ERROR(WriteJsonFile(path_ / kContactsDirectory / file_name, contact));
  const fs::path host_directory = path_ / kHostsDirectory / EscapeLabel(contact.host);
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(host_directory));
  return OpenTrustedFile(host_directory / file_name, O_WRONLY | O_CREAT).status();
}

Result<NodeContact> SpaceDirectory::ReadContact(std::string_view node_name) const {
  ROSTRUM_RETURN_IF_ERROR(ValidateLabel("node name", node_name));
  auto contact = ReadJsonFile<NodeContact>(path_ / kContactsDirectory / EscapeLabel(node_name));
  if (contact.code() != ErrorCode::kNotFound) return contact;
  return MakeError(contact.code(), "node {:?} has no contact file in {:?}", node_name,
                   path_.string());
}

Result<std::vector<std::string>> SpaceDirectory::ListNodeNames(std::string_view host) const {
  const fs::path directory =
      host.empty() ? path_ / kContactsDirectory : path_ / kHostsDirectory / EscapeLabel(host);
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (auto name = UnescapeLabel(entry->path().filename().native()))
      names.push_back(std::move(*name));
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeError(ErrorCode::kIoError, "list {:?}: {}", directory.string(), error.message());
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace rostrum
