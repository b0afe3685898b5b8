#include <mutex>

#include "client/client_impl.h"
#include "client/memory/element_padding.h"

namespace rostrum {

// If the first copy is in the arena, the caller writes to a mapping of its own, which is replaced
// when the put ends. Otherwise the caller writes to private memory, which Commit sends.
class Writer::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, std::unique_ptr<client::PutOperation> put)
      : client_(std::move(client)), put_(std::move(put)) {}

  Status AllocateMemory(const client::EncodedPayload& layout, client::CallContext& call) {
    const Result<const client::PutReservation*> reservation = put_->Reserve(call);
    ROSTRUM_RETURN_IF_ERROR(reservation);
    const bool is_shared = *reservation != nullptr && (*reservation)->shared_memory();
    Result<client::MemoryRegion> region = is_shared ? client::ReserveAddressSpace(layout.size)
                                                    : client::AllocatePrivateMemory(layout.size);
    ROSTRUM_RETURN_IF_ERROR(region);
    region_ = std::move(*region);
    if (is_shared) {
      ROSTRUM_RETURN_IF_ERROR(MapSharedCopy(**reservation));
    } else {
      put_->SetSource(client::ObjectMemory(region_.bytes));
    }
    const uint64_t data_offset = layout.arrays.front().offset;
    layout.memory.ReadWithChecksum(0, region_.bytes.first(data_offset));
    data_ = region_.bytes.subspan(data_offset);
    return {};
  }

  MutableByteView data() const { return data_; }
  void ClearPaddingAtCommit(std::vector<client::StoredArray> arrays) {
    padded_arrays_ = std::move(arrays);
  }

  Result<VersionInfo> Commit(client::CallContext& call) {
    std::unique_lock lock(mutex_);
    const std::unique_ptr<client::PutOperation> put = std::move(put_);
    if (put) client::ClearElementPadding(padded_arrays_, region_.bytes);
    const Status detach_status = put ? DetachMapping() : Status();
    lock.unlock();
    if (!put) {
      return Status(ErrorCode::kInvalidArgument,
                    "the writer was committed or aborted, or belongs to the parent process");
    }
    ROSTRUM_RETURN_IF_ERROR(detach_status);
    put->EnterOrder();
    Result<VersionInfo> info = put->Finish(call);
    if (shared_copy_) shared_copy_->connection->arena()->UnmapWritablePages(shared_copy_->extents);
    return info;
  }

  void Abort() {
    // Declared before the lock, because their destructors send messages.
    std::unique_ptr<client::PutOperation> put;
    std::optional<SharedCopy> shared_copy;
    const std::lock_guard lock(mutex_);
    put = std::move(put_);
    if (put && shared_copy_ && client::MapAnonymousPages(region_.bytes).ok()) {
      shared_copy.swap(shared_copy_);
    }
  }

 private:
  struct SharedCopy {
    std::shared_ptr<client::Connection> connection;
    std::vector<Extent> extents;
    client::ObjectMemory pinned_memory;
  };

  Status MapSharedCopy(const client::PutReservation& reservation) {
    SharedCopy copy{reservation.connection(), reservation.GetExtents(),
                    reservation.shared_memory().value()};
    ROSTRUM_RETURN_IF_ERROR(copy.connection->arena()->MapExtents(
        copy.extents, client::ArenaAccess::kReadWrite, region_.bytes));
    copy.connection->arena()->UnmapWritablePages(copy.extents);
    client::PopulateSharedPages(region_.bytes);
    put_->SetSource(copy.pinned_memory);
    const std::lock_guard lock(mutex_);
    shared_copy_ = std::move(copy);
    return {};
  }

  // Afterwards the caller's loads still see the object, but its stores go to private pages.
  Status DetachMapping() {
    if (!shared_copy_) return {};
    return shared_copy_->connection->arena()->MapExtents(
        shared_copy_->extents, client::ArenaAccess::kCopyOnWrite, region_.bytes);
  }

  void DetachFromParent() {
    if (put_) std::ignore = DetachMapping();  // A fork handler cannot report an error.
    client::AbandonInherited(put_);
  }

  const std::shared_ptr<Client::Impl> client_;
  std::mutex mutex_;
  std::unique_ptr<client::PutOperation> put_;  // Null after Commit or Abort.
  std::optional<SharedCopy> shared_copy_;      // Set while `region_` maps the arena.
  client::MemoryRegion region_;
  MutableByteView data_;
  std::vector<client::StoredArray> padded_arrays_;
  client::ForkGuard fork_guard_{mutex_, {.in_child = [this] { DetachFromParent(); }}};
};

std::span<std::byte> Writer::GetData() const { return impl_->data(); }

Result<VersionInfo> Writer::Commit(const CallOptions& call) {
  client::CallContext context(call);
  return impl_->Commit(context);
}

void Writer::Abort() { impl_->Abort(); }

Result<Writer> Client::Allocate(std::string_view name, const ArrayView& layout,
                                const PutOptions& options, const CallOptions& call) {
  client::CallContext context(call);
  const auto encoded = client::EncodeHeader(PayloadKind::kArray, {&layout, 1});
  ROSTRUM_RETURN_IF_ERROR(encoded);
  auto put = client::PutOperation::Create(impl_->GetSession(), name, *encoded, options);
  ROSTRUM_RETURN_IF_ERROR(put);
  auto writer = std::make_shared<Writer::Impl>(impl_, std::move(*put));
  ROSTRUM_RETURN_IF_ERROR(writer->AllocateMemory(*encoded, context));
  if (options.single_replica) writer->ClearPaddingAtCommit(encoded->arrays);
  return Writer(std::move(writer));
}

}  // namespace rostrum
