#include "cluster/recovery_records.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <string_view>
#include <system_error>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"
#include "protocol/codec.h"
#include "raft/record_file.h"

namespace rostrum {
namespace {

// A marker is an empty file, so concurrent writers and torn writes cannot damage it. The number in
// its name is `generation * kGenerationFactor + group`.
constexpr uint64_t kGenerationFactor = 100'000;
static_assert(ToInteger(kControllerGroup) < kGenerationFactor);

struct StreamTableFile {
  Bytes table;
  uint64_t checksum = 0;
};

std::string MakeMarkerPrefix(std::string_view space_id) {
  return fmt::format("founding-{}-", space_id);
}

std::string MakeStreamTablePrefix(std::string_view space_id) {
  return fmt::format("streams-{}-", space_id);
}

// The number after this prefix is the epoch of the table that could not be written.
std::string MakeOutdatedTablePrefix(std::string_view space_id) {
  return fmt::format("outdated-{}-", space_id);
}

// The name has the epoch, so the late write of a deposed leader cannot replace a newer table.
std::filesystem::path MakeTablePath(const std::filesystem::path& directory,
                                    const std::string& prefix, uint64_t epoch) {
  return directory / (prefix + std::to_string(epoch));
}

Status RemoveTables(const std::filesystem::path& directory, const std::string& prefix,
                    uint64_t end_epoch) {
  const auto epochs = raft::ListNumberedFiles(directory, prefix);
  ROSTRUM_RETURN_IF_ERROR(epochs);
  for (const uint64_t epoch : *epochs) {
    if (epoch < end_epoch) unlink(MakeTablePath(directory, prefix, epoch).c_str());
  }
  return {};
}

// A full filesystem or an exhausted quota still permits a rename, or at least a removal.
Status MarkTablesOutdated(const std::filesystem::path& directory, std::string_view space_id,
                          uint64_t refused_epoch) {
  const std::string prefix = MakeStreamTablePrefix(space_id);
  const auto epochs = raft::ListNumberedFiles(directory, prefix);
  ROSTRUM_RETURN_IF_ERROR(epochs);
  if (epochs->empty() || epochs->back() >= refused_epoch) return {};
  std::error_code error;
  std::filesystem::rename(
      MakeTablePath(directory, prefix, epochs->back()),
      MakeTablePath(directory, MakeOutdatedTablePrefix(space_id), refused_epoch), error);
  ROSTRUM_RETURN_IF_ERROR(RemoveTables(directory, prefix, refused_epoch));
  return SyncDirectory(directory);
}

// Unlike CreatePrivateDirectory, it does not restore a parent that has been removed.
Status CreateSubdirectory(const std::filesystem::path& directory) {
  if (mkdir(directory.c_str(), S_IRWXU) == 0) return SyncDirectory(directory.parent_path());
  return errno == EEXIST ? Status() : MakeSystemError("create " + directory.string());
}

}  // namespace

Status ReadGenerationMarkers(const std::filesystem::path& directory, std::string_view space_id,
                             RaftGroupGenerations& generations) {
  // Opening the directory also makes an NFS client revalidate its cached entries.
  if (OpenFile(directory, O_RDONLY).code() == ErrorCode::kNotFound) return {};
  const Result<std::vector<uint64_t>> numbers =
      raft::ListNumberedFiles(directory, MakeMarkerPrefix(space_id));
  ROSTRUM_RETURN_IF_ERROR(numbers);
  for (const uint64_t number : *numbers) {
    RecoveryGeneration& generation =
        generations[static_cast<RaftGroupId>(number % kGenerationFactor)];
    generation = std::max(generation, static_cast<RecoveryGeneration>(number / kGenerationFactor));
  }
  return {};
}

Status WriteGenerationMarkers(const std::filesystem::path& directory, std::string_view space_id,
                              const RaftGroupGenerations& generations) {
  ROSTRUM_RETURN_IF_ERROR(CreateSubdirectory(directory));
  for (const auto& [group, generation] : generations) {
    const uint64_t number = ToInteger(generation) * kGenerationFactor + ToInteger(group);
    ROSTRUM_RETURN_IF_ERROR(OpenFile(
        directory / fmt::format("{}{}", MakeMarkerPrefix(space_id), number), O_WRONLY | O_CREAT));
  }
  return SyncDirectory(directory);
}

Status WriteStreamTable(const std::filesystem::path& directory, std::string_view space_id,
                        const StreamTable& table) {
  ROSTRUM_RETURN_IF_ERROR(CreateSubdirectory(directory));
  StreamTableFile file{Encode(table)};
  file.checksum = ComputeChecksum(file.table);
  const uint64_t table_epoch = ToInteger(table.epoch);
  Status status = WriteFileAtomically(
      MakeTablePath(directory, MakeStreamTablePrefix(space_id), table_epoch), Encode(file));
  if (!status.ok()) {
    std::ignore = MarkTablesOutdated(directory, space_id, table_epoch);
    return status;
  }
  ROSTRUM_RETURN_IF_ERROR(RemoveTables(directory, MakeStreamTablePrefix(space_id), table_epoch));
  return RemoveTables(directory, MakeOutdatedTablePrefix(space_id), table_epoch + 1);
}

Result<StreamTable> ReadStreamTable(const std::filesystem::path& directory,
                                    std::string_view space_id) {
  const auto epochs = raft::ListNumberedFiles(directory, MakeStreamTablePrefix(space_id));
  ROSTRUM_RETURN_IF_ERROR(epochs);
  const auto refused_epochs = raft::ListNumberedFiles(directory, MakeOutdatedTablePrefix(space_id));
  ROSTRUM_RETURN_IF_ERROR(refused_epochs);
  const bool is_outdated =
      !refused_epochs->empty() && (epochs->empty() || epochs->back() < refused_epochs->back());
  if (!is_outdated && epochs->empty())
    return Status(ErrorCode::kNotFound, "no stream table has been saved");
  const Result<Bytes> bytes = ReadTrustedFile(
      is_outdated
          ? MakeTablePath(directory, MakeOutdatedTablePrefix(space_id), refused_epochs->back())
          : MakeTablePath(directory, MakeStreamTablePrefix(space_id), epochs->back()),
      kGiB);
  ROSTRUM_RETURN_IF_ERROR(bytes);
  const Result<StreamTableFile> file = Decode<StreamTableFile>(*bytes);
  if (!file.ok() || ComputeChecksum(file->table) != file->checksum)
    return Status(ErrorCode::kCorruption, "the saved stream table is damaged");
  Result<StreamTable> table = Decode<StreamTable>(file->table);
  if (table.ok()) table->is_outdated = is_outdated;
  return table;
}

}  // namespace rostrum
