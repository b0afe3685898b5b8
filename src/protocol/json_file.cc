#include "protocol/json_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <string>

namespace rostrum {

Status WriteJsonFile(const std::filesystem::path& path, const nlohmann::json& value) {
  const std::string text =
      value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  Status status = WriteFileAtomically(path, AsBytes(text));
  if (status.ok()) return {};
  const Result<FileDescriptor> file = OpenTrustedFile(path, O_WRONLY | O_SYNC);
  const bool is_overwritten = file.ok() && WriteAt(*file, 0, AsBytes(text)).ok() &&
                              ftruncate(file->get(), std::ssize(text)) == 0;
  return is_overwritten ? Status() : status;
}

}  // namespace rostrum
