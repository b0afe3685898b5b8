#include "store/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <vector>

#include "base/errors.h"
#include "base/memory_advice.h"

namespace rostrum {
namespace {

Status AllocatePages(const FileDescriptor& file, uint64_t offset, uint64_t length) {
  const int result = TEMP_FAILURE_RETRY(
      fallocate(file.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(length)));
  return result == 0 ? Status() : MakeSystemError("allocate the memory for --ram");
}

Status PopulateSlice(const FileDescriptor& file, MutableByteView memory, uint64_t start,
                     uint64_t end, bool use_huge_pages) {
  const uint64_t page_size = getpagesize();
  if (use_huge_pages) {
    // MADV_COLLAPSE ignores shmem_enabled=never. It needs one page in each huge page, and copies
    // every page that is there. It fails before Linux 6.1 and without free huge pages. Each call
    // waits for all busy cores, so there is only one.
    for (uint64_t offset = start; offset < end; offset += kHugePageBytes) {
      ROSTRUM_RETURN_IF_ERROR(AllocatePages(file, offset, page_size));
    }
    madvise(&memory[start], end - start, kAdviceCollapse);
  }
  ROSTRUM_RETURN_IF_ERROR(AllocatePages(file, start, end - start));
  for (uint64_t offset = start; offset < end; offset += page_size) memory[offset] = std::byte{};
  return {};
}

Status PopulateMemory(const FileDescriptor& file, MutableByteView memory, bool use_huge_pages) {
  constexpr uint64_t kMaxThreadCount = 8;
  const uint64_t slice_size = AlignUp(memory.size() / kMaxThreadCount, 256 * kMiB);
  std::vector<std::future<Status>> slices;
  for (uint64_t start = 0; start < memory.size(); start += slice_size) {
    slices.push_back(std::async(start == 0 ? std::launch::deferred : std::launch::async,
                                PopulateSlice, std::cref(file), memory, start,
                                std::min(start + slice_size, memory.size()), use_huge_pages));
  }
  for (std::future<Status>& slice : slices) ROSTRUM_RETURN_IF_ERROR(slice.get());
  return {};
}

}  // namespace

Result<FileDescriptor> MapSharedMemory(MutableByteView address_range, bool use_huge_pages) {
  FileDescriptor file(memfd_create("rostrum-arena", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // With O_APPEND and a sealed size, a client's stray write to the descriptor fails.
  if (!file.IsOpen() || ftruncate(file.get(), static_cast<off_t>(address_range.size())) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0 ||
      fcntl(file.get(), F_SETFL, O_APPEND) != 0 ||
      mmap(address_range.data(), address_range.size(), PROT_READ | PROT_WRITE,
           MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED) {
    return MakeSystemError("create the shared memory for --ram");
  }
  madvise(address_range.data(), address_range.size(), MADV_DONTDUMP);
  ROSTRUM_RETURN_IF_ERROR(PopulateMemory(file, address_range, use_huge_pages));
  return file;
}

}  // namespace rostrum
