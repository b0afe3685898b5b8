#include "cli/object_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>
#include <random>

#include "base/checksum.h"
#include "base/errors.h"
#include "base/file.h"
#include "cli/npy_header.h"
#include "console/progress_bar.h"
#include "console/text.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 8 * kMiB;

Result<FileContents> ReadToEnd(const FileDescriptor& file, const std::string& path) {
  const auto contents = std::make_shared<Bytes>();
  Bytes block(kMiB);
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), block.data(), block.size()))) {
    if (count < 0) return MakeSystemError("read " + path);
    contents->insert(contents->end(), block.begin(), block.begin() + count);
  }
  return FileContents{*contents, contents};
}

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

Status WriteFile(const FileParts& parts, const std::string& path) {
  if (path == "-") return WriteParts(STDOUT_FILENO, parts, "standard output");
  std::error_code error;
  if (const fs::file_status type = fs::symlink_status(path, error);
      fs::exists(type) && !fs::is_regular_file(type)) {
    const Result<FileDescriptor> file = OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC);
    return file.ok() ? WriteParts(file->get(), parts, path) : file.status();
  }
  // Unlike the files of a space, this one has the permissions that the user's umask gives.
  const std::string temporary_path = fmt::format("{}.tmp-{:08x}", path, std::random_device()());
  FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE));
  if (!file.IsOpen()) return MakeSystemError("create " + path);
  // Advisory: one allocation is cheaper than a reservation for each page.
  fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, std::ssize(parts[0]) + std::ssize(parts[1]));
  Status status = WriteParts(file.get(), parts, path);
  if (status.ok() &&
      (close(file.Release()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0)) {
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

struct MappedFile {
  ~MappedFile() { munmap(const_cast<std::byte*>(bytes.data()), bytes.size()); }

  // The modification time misses a write that is under way, and one through a mapping.
  Status VerifyUnchanged(uint64_t checksum) const {
    const bool has_same_bytes = ComputeChecksum(bytes) == checksum;
    struct stat current {};
    if (fstat(file.get(), &current) != 0) return MakeSystemError("fstat " + path);
    if (has_same_bytes && current.st_size == std::ssize(bytes) &&
        current.st_mtim.tv_sec == modification_time.tv_sec &&
        current.st_mtim.tv_nsec == modification_time.tv_nsec) {
      return {};
    }
    return MakeError(ErrorCode::kIoError, "{:?} changed while it was read; nothing was put", path);
  }

  std::string path;
  FileDescriptor file;
  timespec modification_time{};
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
  if (!S_ISREG(attributes.st_mode) || lseek(file->get(), 0, SEEK_CUR) != 0)
    return ReadToEnd(*file, path);

  void* const address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file->get(), 0);
  if (address == MAP_FAILED) return ReadToEnd(*file, path);  // It is empty, or in /proc or /sys.
  madvise(address, size, MADV_SEQUENTIAL);
  lseek(file->get(), 0, SEEK_END);  // The next reader of standard input continues here.
  const std::shared_ptr<MappedFile> mapping(new MappedFile{
      path, std::move(*file), attributes.st_mtim, {static_cast<const std::byte*>(address), size}});
  return FileContents{mapping->bytes, mapping,
                      std::bind_front(&MappedFile::VerifyUnchanged, mapping)};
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
