#include "cluster/generation_markers.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "raft/record_file.h"

namespace rostrum {
namespace {

// A marker is an empty file, so concurrent writers and torn writes cannot damage it. The number in
// its name is `generation * kGenerationFactor + group`.
constexpr std::string_view kPrefix = "founding-";
constexpr uint64_t kGenerationFactor = 100'000;
static_assert(ToInteger(kControllerGroup) < kGenerationFactor);

}  // namespace

Status ReadGenerationMarkers(const std::filesystem::path& directory,
                             GroupGenerations& generations) {
  // Opening the directory also makes an NFS client revalidate its cached entries.
  if (OpenFile(directory, O_RDONLY).code() == ErrorCode::kNotFound) return {};
  const Result<std::vector<uint64_t>> numbers = raft::ListNumberedFiles(directory, kPrefix);
  ROSTRUM_RETURN_IF_ERROR(numbers);
  for (const uint64_t number : *numbers) {
    RecoveryGeneration& generation = generations[static_cast<GroupId>(number % kGenerationFactor)];
    generation = std::max(generation, static_cast<RecoveryGeneration>(number / kGenerationFactor));
  }
  return {};
}

Status WriteGenerationMarkers(const std::filesystem::path& directory,
                              const GroupGenerations& generations) {
  ROSTRUM_RETURN_IF_ERROR(OpenFile(directory.parent_path(), O_RDONLY));
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return MakeSystemError("create " + directory.string());
  }
  for (const auto& [group, generation] : generations) {
    const uint64_t number = ToInteger(generation) * kGenerationFactor + ToInteger(group);
    ROSTRUM_RETURN_IF_ERROR(
        OpenFile(directory / fmt::format("{}{}", kPrefix, number), O_WRONLY | O_CREAT));
  }
  ROSTRUM_RETURN_IF_ERROR(SyncDirectory(directory));
  return SyncDirectory(directory.parent_path());
}

}  // namespace rostrum
