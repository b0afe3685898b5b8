#include "node/log_file.h"

#include <fcntl.h>

#include <tuple>

#include "base/errors.h"
#include "base/file.h"
#include "base/trusted_files.h"

namespace rostrum {

Result<LogFile> LogFile::Open(std::filesystem::path path) {
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(path.parent_path()));
  LogFile log(std::move(path));
  ROSTRUM_RETURN_IF_ERROR(log.Reopen());
  return log;
}

void LogFile::AppendText(std::string_view text) {
  if (lseek(file_.get(), 0, SEEK_END) + text.size() > kMaxLogFileBytes) Rotate();
  std::ignore = write(file_.get(), text.data(), text.size());
}

Status LogFile::Reopen() {
  Result<FileDescriptor> file = OpenTrustedFile(path_, O_WRONLY | O_CREAT | O_APPEND);
  ROSTRUM_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  dup2(file_.get(), STDERR_FILENO);  // For the report of a fatal error.
  return {};
}

void LogFile::Rotate() {
  const auto old_path =
      std::filesystem::path(path_).replace_extension(".1" + path_.extension().string());
  const bool is_renamed = rename(path_.c_str(), old_path.c_str()) == 0;
  if ((is_renamed || errno == ENOENT) && Reopen().ok()) return;
  if (is_renamed) rename(old_path.c_str(), path_.c_str());
  std::ignore = ftruncate(file_.get(), 0);
}

}  // namespace rostrum
