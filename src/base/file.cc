#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>
#include <string>

#include "base/errors.h"
#include "base/loop_step.h"

namespace rostrum {

Result<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags) {
  LoopStep::CheckMayBlock("OpenFile");
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file.IsOpen()) return file;
  return MakeOpenError(path);
}

Status MakeOpenError(const std::filesystem::path& path) {
  const ErrorCode code = errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError;
  return {code, MakeSystemError("open " + path.string()).message()};
}

Status ReadAt(const FileDescriptor& file, uint64_t offset, MutableByteView buffer) {
  LoopStep::CheckMayBlock("ReadAt");
  while (!buffer.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(file.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
    if (count < 0) return MakeSystemError("pread");
    if (count == 0) return MakeError(ErrorCode::kCorruption, "file ends at offset {}", offset);
    buffer = buffer.subspan(count);
    offset += count;
  }
  return {};
}

Status WriteAt(const FileDescriptor& file, uint64_t offset, ByteView data) {
  LoopStep::CheckMayBlock("WriteAt");
  while (!data.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pwrite(file.get(), data.data(), data.size(), static_cast<off_t>(offset)));
    if (count < 0) return MakeSystemError("pwrite");
    data = data.subspan(count);
    offset += count;
  }
  return {};
}

Result<Bytes> ReadToEnd(const FileDescriptor& file, const std::string& path, uint64_t max_size) {
  LoopStep::CheckMayBlock("ReadToEnd");
  Bytes contents;
  Bytes block(kMiB);
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), block.data(), block.size()))) {
    if (count < 0) return MakeSystemError("read " + path);
    contents.insert(contents.end(), block.begin(), block.begin() + count);
    if (contents.size() > max_size)
      return MakeError(ErrorCode::kCorruption, "{} exceeds the limit of {} bytes", path, max_size);
  }
  return contents;
}

Result<Bytes> ReadFile(const std::filesystem::path& path, uint64_t max_size) {
  const Result<FileDescriptor> file = OpenFile(path, O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  return ReadWholeFile(*file, path, max_size);
}

Result<Bytes> ReadWholeFile(const FileDescriptor& file, const std::filesystem::path& path,
                            uint64_t max_size) {
  struct stat attributes {};
  if (fstat(file.get(), &attributes) != 0) return MakeSystemError("fstat " + path.string());
  if (!S_ISREG(attributes.st_mode)) return ReadToEnd(file, path.string(), max_size);
  if (static_cast<uint64_t>(attributes.st_size) > max_size) {
    return MakeError(ErrorCode::kCorruption, "{} has {} bytes; the limit is {}", path.string(),
                     attributes.st_size, max_size);
  }
  Bytes contents(attributes.st_size);
  ROSTRUM_RETURN_IF_ERROR(ReadAt(file, 0, contents));
  return contents;
}

Status WriteFileAtomically(const std::filesystem::path& path, ByteView data) {
  LoopStep::CheckMayBlock("WriteFileAtomically");
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.IsOpen()) return MakeSystemError("create " + temporary_path);
  Status status = WriteAt(file, 0, data);
  if (status.ok() &&
      (fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = MakeSystemError("replace " + path.string());
  }
  if (!status.ok()) {
    unlink(temporary_path.c_str());
    return status;
  }
  return SyncDirectory(path.has_parent_path() ? path.parent_path() : ".");
}

Status CreatePrivateDirectory(const std::filesystem::path& path) {
  LoopStep::CheckMayBlock("CreatePrivateDirectory");
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    if (mkdir(prefix.c_str(), S_IRWXU) == 0 || errno == EEXIST) continue;
    // For an existing directory, autofs, Lustre and NFS may report EACCES, EPERM or EROFS instead.
    const int mkdir_error = errno;
    if (OpenFile(prefix, O_PATH | O_DIRECTORY).ok()) continue;
    errno = mkdir_error;
    return MakeSystemError("mkdir " + prefix.string());
  }
  return {};
}

Status RemoveRecursively(const std::filesystem::path& path) {
  LoopStep::CheckMayBlock("RemoveRecursively");
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (!error) return {};
  return MakeError(ErrorCode::kIoError, "remove {:?}: {}", path.string(), error.message());
}

Status SyncDirectory(const std::filesystem::path& path) {
  const Result<FileDescriptor> directory = OpenFile(path, O_RDONLY | O_DIRECTORY);
  ROSTRUM_RETURN_IF_ERROR(directory);
  return fsync(directory->get()) == 0 ? Status() : MakeSystemError("fsync " + path.string());
}

}  // namespace rostrum
