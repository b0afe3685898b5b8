#include "cli/object_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>
#include <charconv>
#include <filesystem>
#include <limits>
#include <optional>
#include <random>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/file_access.h"
#include "cli/npy_header.h"
#include "console/progress_bar.h"
#include "console/text.h"
#include "protocol/records.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 8 * kMiB;

// A header, which may be empty, and the data.
using FileParts = std::array<ByteView, 2>;

Status WriteParts(int descriptor, const FileParts& parts, const std::string& path) {
  ProgressBar progress("Writing " + path);
  uint64_t written_bytes = 0;
  for (ByteView part : parts) {
    while (!part.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(write(descriptor, part.data(), std::min(part.size(), kBlockBytes)));
      if (count < 0) return MakeSystemError("write " + path);
      part = part.subspan(count);
      written_bytes += count;
      progress.SetProgress(written_bytes, parts[0].size() + parts[1].size());
    }
  }
  return {};
}

// Returns N if `link` is this process's /proc/self/fd/N, under any name of that directory.
std::optional<int> FindOwnDescriptor(const fs::path& link) {
  std::error_code error;
  const std::string name = link.filename();
  int descriptor = 0;
  const bool is_own_directory = fs::equivalent(link.parent_path(), "/proc/self/fd", error) ||
                                fs::equivalent(link.parent_path(), "/proc/thread-self/fd", error);
  if (!is_own_directory ||
      std::from_chars(name.data(), name.data() + name.size(), descriptor).ec != std::errc()) {
    return std::nullopt;
  }
  return descriptor;
}

// Opening the path of a regular file again would ignore the descriptor's offset and O_APPEND.
Status WriteInheritedFile(int descriptor, const FileParts& parts, const std::string& path) {
  if ((fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0)  // This process has opened it.
    return MakeError(ErrorCode::kIoError, "{:?} is not an inherited file descriptor", path);
  return WriteParts(descriptor, parts, path);
}

Status WriteFile(const FileParts& parts, const std::string& path) {
  if (path == "-") return WriteParts(STDOUT_FILENO, parts, "standard output");
  const Result<fs::path> target = FollowSymbolicLinks(path, /*stops_at_descriptor=*/true);
  ROSTRUM_RETURN_IF_ERROR(target);
  std::error_code error;
  if (const std::optional<int> descriptor = FindOwnDescriptor(*target);
      descriptor && fs::is_regular_file(*target, error)) {
    return WriteInheritedFile(*descriptor, parts, path);
  }
  const fs::file_status type = fs::symlink_status(*target, error);
  if (fs::exists(type) && !fs::is_regular_file(type)) {
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
    return file.IsOpen() ? WriteParts(file.get(), parts, path) : MakeSystemError("open " + path);
  }
  // Unlike the files of a space, a new file has the permissions that the user's umask gives.
  const fs::path temporary_path =
      target->parent_path() / fmt::format(".rostrum.tmp-{:08x}", std::random_device()());
  FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                           fs::exists(type) ? S_IRUSR | S_IWUSR : DEFFILEMODE));
  if (!file.IsOpen()) return MakeSystemError("create a temporary file beside " + target->string());
  // Advisory: one allocation is cheaper than a reservation for each page.
  fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, std::ssize(parts[0]) + std::ssize(parts[1]));
  Status status = WriteParts(file.get(), parts, path);
  if (status.ok() && fs::exists(*target, error)) status = CopyPermissions(*target, file);
  if (status.ok() &&
      (close(file.Release()) != 0 || rename(temporary_path.c_str(), target->c_str()) != 0)) {
    status = MakeSystemError("write " + path);
  }
  if (!status.ok()) unlink(temporary_path.c_str());
  return status;
}

Status WriteArrayFile(const ArrayView& array, const std::string& path) {
  const Result<std::string> header = MakeNpyHeader(array);
  ROSTRUM_RETURN_IF_ERROR(header);
  return WriteFile(
      {AsBytes(*header), ByteView(static_cast<const std::byte*>(array.data), array.GetByteCount())},
      path);
}

Status MakeChangedError(const std::string& path) {
  return MakeError(ErrorCode::kIoError, "{:?} changed while it was read; nothing was put", path);
}

Status CheckIsUnmodified(const FileDescriptor& file, const struct stat& initial,
                         const std::string& path) {
  struct stat current {};
  if (fstat(file.get(), &current) != 0) return MakeSystemError("fstat " + path);
  if (current.st_size == initial.st_size && current.st_mtim.tv_sec == initial.st_mtim.tv_sec &&
      current.st_mtim.tv_nsec == initial.st_mtim.tv_nsec) {
    return {};
  }
  return MakeChangedError(path);
}

struct MappedFile {
  ~MappedFile() { munmap(const_cast<std::byte*>(bytes.data()), bytes.size()); }

  // The modification time misses a write that is under way, and one through a mapping.
  Status VerifyUnchanged(ByteView contents, uint64_t checksum) const {
    if (ComputeChecksum(contents) != checksum) return MakeChangedError(path);
    return CheckIsUnmodified(file, attributes, path);
  }

  std::string path;
  FileDescriptor file;
  struct stat attributes {};
  ByteView bytes;
};

}  // namespace

Result<FileContents> LoadFile(const std::string& path) {
  Result<FileDescriptor> file = path == "-"
                                    ? FileDescriptor(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0))
                                    : OpenFile(path, O_RDONLY);
  // kNotFound is reserved for objects.
  if (!file.ok()) return Status(ErrorCode::kIoError, file.status().message());
  struct stat attributes {};
  if (fstat(file->get(), &attributes) != 0) return MakeSystemError("fstat " + path);
  const auto size = static_cast<size_t>(attributes.st_size);
  const bool is_regular = S_ISREG(attributes.st_mode);
  const off_t offset = lseek(file->get(), 0, SEEK_CUR);
  const bool is_mappable = is_regular && offset >= 0 && offset < attributes.st_size;
  if (is_mappable && size - offset > kMaxObjectBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "{} has {} bytes; the limit of an object is {}",
                     path, size - offset, kMaxObjectBytes);
  }
  void* const address =
      is_mappable ? mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file->get(), 0) : MAP_FAILED;
  if (is_mappable && address == MAP_FAILED && errno == ENOMEM) {  // A read would need as much.
    return MakeSystemError(fmt::format("map the {} bytes of {}", size, path));
  }
  if (address == MAP_FAILED) {  // It is a pipe, is empty, or is in /proc or /sys.
    Result<Bytes> bytes = ReadToEnd(*file, path, std::numeric_limits<uint64_t>::max());
    ROSTRUM_RETURN_IF_ERROR(bytes);
    if (is_regular) ROSTRUM_RETURN_IF_ERROR(CheckIsUnmodified(*file, attributes, path));
    const auto contents = std::make_shared<Bytes>(*std::move(bytes));
    return FileContents{*contents, contents};
  }
  madvise(address, size, MADV_SEQUENTIAL);
  lseek(file->get(), 0, SEEK_END);  // The next reader of standard input continues here.
  const std::shared_ptr<MappedFile> mapping(new MappedFile{
      path, std::move(*file), attributes, {static_cast<const std::byte*>(address), size}});
  const ByteView contents = mapping->bytes.subspan(offset);
  return FileContents{contents, mapping,
                      std::bind_front(&MappedFile::VerifyUnchanged, mapping, contents)};
}

Status WriteObjectFile(const Object& object, const std::string& path) {
  if (object.kind == PayloadKind::kBytes) return WriteFile({ByteView(), object.bytes}, path);
  if (object.kind == PayloadKind::kArray) return WriteArrayFile(object.arrays.front(), path);
  std::vector<std::string> names;
  for (const ArrayView& array : object.arrays) names.push_back(fmt::format("{:?}", array.name));
  return MakeError(ErrorCode::kInvalidArgument, "{:?} has the arrays [{}]; select one with --array",
                   object.info.name, SummarizeList(names));
}

}  // namespace rostrum
