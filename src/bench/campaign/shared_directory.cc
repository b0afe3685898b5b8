#include "bench/campaign/shared_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/file.h"
#include "protocol/names.h"

namespace rostrum {
namespace {

namespace fs = std::filesystem;

// Concurrent transfers share the bandwidth in units of this size.
constexpr uint64_t kBlockBytes = 4 * kMiB;

// Version v of name s/i is the file <path>/s/i/v. The file <path>/s.closed closes stream s.
class SharedDirectory : public StagingBackend,
                        public std::enable_shared_from_this<SharedDirectory> {
 public:
  SharedDirectory(const SharedDirectoryOptions& options, uint32_t member_index)
      : options_(options), root_(options.path), member_index_(member_index) {}

  Status CreateStream(const std::string& stream, const StreamOptions& /*options*/,
                      const CallOptions& /*call*/) override {
    return CreatePrivateDirectory(root_ / stream);
  }
  Status CloseStream(const std::string& stream, const CallOptions& /*call*/) override {
    return OpenFile(root_ / (stream + ".closed"), O_WRONLY | O_CREAT).status();
  }
  Result<VersionInfo> Put(const std::string& name, ByteView data, const PutOptions& options,
                          const CallOptions& call) override;
  Result<Object> Get(const std::string& name, const GetOptions& options,
                     const CallOptions& call) override;
  Status Ack(const std::string& name, Version version, const std::string& /*group*/) override {
    DelayMetadataOperation();
    return RemoveRecursively(root_ / name / std::to_string(version));
  }
  Result<std::shared_ptr<BackendSubscription>> Subscribe(const std::vector<std::string>& patterns,
                                                         const SubscribeOptions& options) override;

  bool IsClosed(const std::string& stream) const {
    return fs::exists(root_ / (stream + ".closed"));
  }
  std::vector<std::string> ListAssignedNames(const std::string& stream) const;

 private:
  void DelayMetadataOperation() const { std::this_thread::sleep_for(options_.metadata_delay); }
  // Calls `transfer_block(offset, length)` for each block, at the rate that the cap allows.
  Status TransferBlocks(uint64_t size,
                        const std::function<Status(uint64_t, uint64_t)>& transfer_block);
  std::set<uint64_t> ListNumbers(const fs::path& directory) const;
  Result<Object> ReadVersion(const std::string& name, Version version);

  const SharedDirectoryOptions options_;
  const fs::path root_;
  const uint32_t member_index_;
};

class DirectorySubscription : public BackendSubscription {
 public:
  DirectorySubscription(std::shared_ptr<SharedDirectory> directory, std::string_view stream)
      : directory_(std::move(directory)), stream_(stream) {}

  Result<std::optional<Event>> Poll(const CallOptions& call) override {
    const TimePoint deadline = AddTimeout(Clock::now(), call.timeout);
    while (!has_ended_ && Clock::now() < deadline) {
      const bool was_closed = directory_->IsClosed(stream_);
      for (const std::string& name : directory_->ListAssignedNames(stream_)) {
        const Version version = positions_[name] + 1;
        Result<Object> object = directory_->Get(name, {.selector = {.version = version}}, call);
        if (object.code() == ErrorCode::kNotFound) continue;
        ROSTRUM_RETURN_IF_ERROR(object);
        positions_[name] = version;
        return std::optional(Event{EventKind::kData, name, version, version, std::move(*object)});
      }
      has_ended_ = was_closed;
    }
    return std::optional<Event>();
  }
  bool HasEnded() const override { return has_ended_; }
  Status Ack(const Event& event) override { return directory_->Ack(event.name, event.version, ""); }

 private:
  std::shared_ptr<SharedDirectory> directory_;
  std::string stream_;
  std::map<std::string, Version> positions_;
  std::atomic<bool> has_ended_ = false;
};

Result<VersionInfo> SharedDirectory::Put(const std::string& name, ByteView data,
                                         const PutOptions& options, const CallOptions& /*call*/) {
  const auto version = static_cast<Version>(options.step.value_or(0));
  const fs::path temporary_path = root_ / name / "incomplete";
  DelayMetadataOperation();
  ROSTRUM_RETURN_IF_ERROR(CreatePrivateDirectory(root_ / name));
  const Result<FileDescriptor> file = OpenFile(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  ROSTRUM_RETURN_IF_ERROR(file);
  ROSTRUM_RETURN_IF_ERROR(TransferBlocks(data.size(), [&](uint64_t offset, uint64_t length) {
    return WriteAt(*file, offset, data.subspan(offset, length));
  }));
  DelayMetadataOperation();
  if (rename(temporary_path.c_str(), (root_ / name / std::to_string(version)).c_str()) != 0) {
    return MakeSystemError("rename " + temporary_path.string());
  }
  return VersionInfo{.name = name, .version = version, .step = options.step, .size = data.size()};
}

Result<Object> SharedDirectory::Get(const std::string& name, const GetOptions& options,
                                    const CallOptions& call) {
  if (!options.selector.version) {
    const std::set<uint64_t> versions = ListNumbers(root_ / name);
    return ReadVersion(name, versions.empty() ? 1 : *versions.rbegin());
  }
  const Version version = *options.selector.version;
  const TimePoint deadline = AddTimeout(Clock::now(), options.wait ? call.timeout : Duration());
  while (true) {
    Result<Object> object = ReadVersion(name, version);
    if (object.code() != ErrorCode::kNotFound || Clock::now() >= deadline) return object;
  }
}

Result<std::shared_ptr<BackendSubscription>> SharedDirectory::Subscribe(
    const std::vector<std::string>& patterns, const SubscribeOptions& /*options*/) {
  return {
      std::make_shared<DirectorySubscription>(shared_from_this(), GetStreamName(patterns.at(0)))};
}

std::vector<std::string> SharedDirectory::ListAssignedNames(const std::string& stream) const {
  std::vector<std::string> names;
  for (const uint64_t number : ListNumbers(root_ / stream)) {
    if (number % options_.group_size == member_index_)
      names.push_back(fmt::format("{}/{}", stream, number));
  }
  return names;
}

// The file "throttle" holds the time until which the bandwidth is reserved.
Status SharedDirectory::TransferBlocks(
    uint64_t size, const std::function<Status(uint64_t, uint64_t)>& transfer_block) {
  const Result<FileDescriptor> throttle = OpenFile(root_ / "throttle", O_RDWR | O_CREAT);
  ROSTRUM_RETURN_IF_ERROR(throttle);
  WallTime end_time{};
  if (ftruncate(throttle->get(), sizeof(end_time)) != 0) return MakeSystemError("ftruncate");
  const MutableByteView end_time_bytes = std::as_writable_bytes(std::span(&end_time, 1));
  for (uint64_t offset = 0; offset < size; offset += kBlockBytes) {
    const uint64_t length = std::min(kBlockBytes, size - offset);
    if (flock(throttle->get(), LOCK_EX) != 0) return MakeSystemError("flock");
    ROSTRUM_RETURN_IF_ERROR(ReadAt(*throttle, 0, end_time_bytes));
    end_time =
        std::max(end_time, GetWallTime()) + Duration(length * std::nano::den / options_.bandwidth);
    ROSTRUM_RETURN_IF_ERROR(WriteAt(*throttle, 0, end_time_bytes));
    flock(throttle->get(), LOCK_UN);
    ROSTRUM_RETURN_IF_ERROR(transfer_block(offset, length));
    std::this_thread::sleep_for(end_time - GetWallTime());
  }
  return {};
}

std::set<uint64_t> SharedDirectory::ListNumbers(const fs::path& directory) const {
  DelayMetadataOperation();
  std::set<uint64_t> numbers;
  std::error_code missing_directory;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, missing_directory)) {
    if (entry.path().filename() != "incomplete")
      numbers.insert(std::stoull(entry.path().filename()));
  }
  return numbers;
}

Result<Object> SharedDirectory::ReadVersion(const std::string& name, Version version) {
  const fs::path path = root_ / name / std::to_string(version);
  DelayMetadataOperation();
  const Result<FileDescriptor> file = OpenFile(path, O_RDONLY);
  ROSTRUM_RETURN_IF_ERROR(file);
  const uint64_t size = fs::file_size(path);
  // Uninitialized, so that its page faults overlap the wait for bandwidth.
  const std::shared_ptr<void> memory(operator new(size), [](void* data) { operator delete(data); });
  const MutableByteView bytes(static_cast<std::byte*>(memory.get()), size);
  ROSTRUM_RETURN_IF_ERROR(TransferBlocks(size, [&](uint64_t offset, uint64_t length) {
    return ReadAt(*file, offset, bytes.subspan(offset, length));
  }));
  return Object{.info = {.name = name, .version = version, .step = version, .size = size},
                .bytes = bytes,
                .owner = memory};
}

}  // namespace

std::shared_ptr<StagingBackend> CreateBackend(const Client& client,
                                              const SharedDirectoryOptions& options,
                                              uint32_t member_index) {
  if (options.path.empty()) return CreateSpaceBackend(client);
  return std::make_shared<SharedDirectory>(options, member_index);
}

}  // namespace rostrum
