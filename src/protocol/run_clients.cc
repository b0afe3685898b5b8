#include "protocol/run_clients.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstdlib>
#include <tuple>

#include "base/file.h"
#include "base/hash.h"
#include "base/trusted_files.h"
#include "protocol/space_directory.h"

namespace rostrum {

std::filesystem::path GetRunClientDirectory(const std::filesystem::path& space_path,
                                            std::string_view run) {
  return space_path / kLogDirectory / fmt::format("clients-{:016x}", HashText(run));
}

void RecordRunClient(const std::filesystem::path& space_path, std::string_view node_name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Rostrum never modifies the environment.
  const char* run = std::getenv("ROSTRUM_RUN");
  if (run == nullptr) return;
  std::ignore = OpenTrustedFile(GetRunClientDirectory(space_path, run) / EscapeLabel(node_name),
                                O_WRONLY | O_CREAT);
}

bool HasRunClient(const std::filesystem::path& directory, std::string_view node_name) {
  // Opening the directory makes an NFS client drop a cached absence of the file.
  return OpenFile(directory, O_RDONLY).ok() &&
         OpenFile(directory / EscapeLabel(node_name), O_RDONLY).ok();
}

}  // namespace rostrum
