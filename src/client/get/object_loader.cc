#include "client/get/object_loader.h"

#include <atomic>

#include "client/get/output_binding.h"
#include "client/get/partial_read.h"
#include "client/get/read_lease.h"
#include "client/memory/object_encoding.h"

namespace rostrum::client {
namespace {

constexpr uint64_t kTypicalHeaderBytes = 4 * kKiB;
constexpr uint32_t kMaxDirectAttemptCount = 3;

// For bytes that match their checksum, so that another copy would not help.
Status MakeFormatError(const Object& object, const Status& cause) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot decode version {} of {:?}: {}",
                   object.info.version, object.info.name, cause.message());
}

Result<Bytes> ReadHeader(ObjectSource& source) {
  Result<Bytes> prefix = source.ReadPrefix(kTypicalHeaderBytes);
  ROSTRUM_RETURN_IF_ERROR(prefix);
  const Result<uint64_t> header_size = DecodeHeaderSize(*prefix);
  ROSTRUM_RETURN_IF_ERROR(header_size);
  return *header_size <= prefix->size() ? prefix : source.ReadPrefix(*header_size);
}

Result<ObjectMemory> MatchOutput(ObjectSource& source, const Payload& out, Object& object) {
  if (object.kind == PayloadKind::kBytes) return BindOutput(out, {}, object);
  const Result<Bytes> header = ReadHeader(source);
  ROSTRUM_RETURN_IF_ERROR(header);
  const auto arrays = DecodeHeader(object.kind, *header, object.info.size);
  ROSTRUM_RETURN_IF_ERROR(arrays);
  return BindOutput(out, *arrays, object);
}

Status LoadIntoOutput(ObjectSource& source, const Payload& out, Object& object) {
  const Result<ObjectMemory> destination = MatchOutput(source, out, object);
  if (destination.ok()) return source.ReadAndVerify(*destination);
  const bool is_malformed = destination.code() == ErrorCode::kCorruption;
  if (object.kind != PayloadKind::kBytes &&
      (is_malformed || destination.code() == ErrorCode::kInvalidArgument)) {
    // The header is unverified, so the cause may be a corrupt copy.
    ROSTRUM_RETURN_IF_ERROR(source.ReadAndVerify({}));
  }
  return is_malformed ? MakeFormatError(object, destination.status()) : destination.status();
}

Status LoadIntoOwnedMemory(ObjectSource& source, bool copy, Object& object) {
  const std::optional<MemoryRegion> view = copy ? std::nullopt : source.MapView();
  const Result<MemoryRegion> region = view ? *view : AllocatePrivateMemory(object.info.size);
  ROSTRUM_RETURN_IF_ERROR(region);
  ROSTRUM_RETURN_IF_ERROR(
      source.ReadAndVerify(view ? ObjectMemory() : ObjectMemory(region->bytes)));
  object.owner = region->owner;
  object.writable = copy;
  const Status status = DecodeStoredBytes(region->bytes, object);
  return status.ok() ? status : MakeFormatError(object, status);
}

Result<Object> LoadFromSource(Session& session, const ReceivedObject& reply,
                              const GetOptions& options, uint32_t attempt_number,
                              CallContext& call) {
  Result<ObjectSource> source = ObjectSource::Open(session, reply, attempt_number, call);
  ROSTRUM_RETURN_IF_ERROR(source);
  Object object{.info = reply.message.info, .kind = reply.message.kind};
  if (!options.part.IsWholeObject()) {
    ROSTRUM_RETURN_IF_ERROR(LoadPart(*source, options, object));
  } else if (options.out) {
    ROSTRUM_RETURN_IF_ERROR(LoadIntoOutput(*source, *options.out, object));
  } else {
    ROSTRUM_RETURN_IF_ERROR(LoadIntoOwnedMemory(*source, options.copy, object));
  }
  return object;
}

// `reply` answers a request for the version number that `selector` resolved to earlier. After the
// deletion of a stream, that number is unpublished or belongs to another put.
bool IsVersionRemoved(const Result<ReceivedObject>& reply, const VersionSelector& selector) {
  if (reply.ok()) return selector.step && reply->message.info.step != selector.step;
  return reply.code() == ErrorCode::kRetired || reply.code() == ErrorCode::kNotFound;
}

// `lease` is null unless `reply` has a RemoteLocation.
Result<Object> LoadUntilFailback(Session& session, const ReceivedObject& reply, ReadLease* lease,
                                 const GetOptions& options, uint32_t attempt_number,
                                 CallContext& call, std::atomic<bool>* receive_flag = nullptr) {
  std::optional<Result<Object>> object =
      session.connections->ReadUntilFailback(*reply.connection, call, [&](CallContext& read_call) {
        if (lease == nullptr)
          return LoadFromSource(session, reply, options, attempt_number, read_call);
        CallContext leased_call = lease->AddRenewal(read_call);
        if (receive_flag != nullptr) leased_call.SetReceiveFlag(receive_flag);
        return LoadFromSource(session, reply, options, attempt_number, leased_call);
      });
  if (object) return std::move(*object);
  return Status(ErrorCode::kUnavailable, "the client returned to its own node during the download");
}

// Repeats a failed download whose version no lookup finds any more. Its holders may have failed
// too, so the attempts are few.
Result<Object> LoadLeasedObject(Session& session, ReadLease& lease, const GetOptions& options,
                                uint32_t first_attempt_number, CallContext& call) {
  constexpr uint32_t kMaxAttemptCount = 2;
  CallContext leased_call = lease.AddRenewal(call);
  for (uint32_t index = 0;; ++index) {
    Result<Object> object =
        LoadFromSource(session, lease.reply(), options, first_attempt_number + index, leased_call);
    if (object.code() != ErrorCode::kUnavailable || index + 1 == kMaxAttemptCount ||
        call.HasExpired()) {
      return object;
    }
  }
}

}  // namespace

void RecordRead(Session& session, const VersionInfo& info, ObjectId object) {
  session.read_versions.RecordRead(info.name, info.version, object);
  session.version_checksums.RecordVersion(info);
}

Result<Object> LoadObject(Session& session, const ReceivedObject& reply, const GetOptions& options,
                          uint32_t attempt_number, CallContext& call) {
  const std::unique_ptr<ReadLease> lease = ReadLease::Acquire(session, reply);
  return LoadUntilFailback(session, reply, lease.get(), options, attempt_number, call);
}

Result<Object> GetObject(Session& session, std::string_view name, const GetOptions& options,
                         CallContext& call) {
  ObjectId object_id{};
  Result<Object> object = GetObject(session, name, options, call, std::nullopt, &object_id);
  if (object.ok()) {
    RecordRead(session, object->info, object_id);
  } else if (object.code() == ErrorCode::kLost) {
    session.read_versions.ForgetSelection(name, options.selector);
  }
  return object;
}

Result<Object> GetObject(Session& session, std::string_view name, const GetOptions& options,
                         CallContext& call, std::optional<ObjectId> pinned_input,
                         ObjectId* object_id) {
  session::GetRequest request{.name = std::string(name)};
  request.pinned_input = pinned_input;
  request.is_partial = !options.part.IsWholeObject();
  if (options.epoch) request.start_epoch = Epoch{*options.epoch};
  std::optional<Version> started_version;
  std::unique_ptr<ReadLease> lease;              // Of the latest attempt.
  std::atomic<bool> has_received_bytes = false;  // Of `started_version`.
  for (uint32_t attempt_number = 1;; ++attempt_number) {
    // A client that cannot reach the holders has its node fetch the object instead.
    request.needs_node_copy = !request.is_partial && attempt_number > kMaxDirectAttemptCount;
    request.selector = started_version ? VersionSelector{started_version} : options.selector;
    request.wait_time = options.wait && !started_version ? kNoTimeout : Duration::zero();
    CallContext lookup_call = lease ? lease->AddRenewal(call) : call;
    const Result<ReceivedObject> reply = session.connections->Call(request, lookup_call);
    if (started_version && IsVersionRemoved(reply, options.selector)) {
      // Without any bytes the holders are probably unreachable, and each attempt would time out.
      if (has_received_bytes.exchange(false) && lease) {
        Result<Object> object = LoadLeasedObject(session, *lease, options, attempt_number, call);
        if (object.code() != ErrorCode::kUnavailable) return object;
      }
      lease.reset();
      // Every copy is gone, so the selector's current answer is the only correct one left.
      started_version.reset();
      continue;
    }
    ROSTRUM_RETURN_IF_ERROR(reply);
    // A short byte range is gathered at once, so it cannot be interrupted by a retirement.
    const bool is_one_request = options.part.length && options.part.length < kMaxChunkBytes;
    lease = is_one_request ? nullptr : ReadLease::Acquire(session, *reply);
    Result<Object> object = LoadUntilFailback(session, *reply, lease.get(), options, attempt_number,
                                              call, &has_received_bytes);
    if (object_id != nullptr) *object_id = reply->message.object.id;
    if (object.code() != ErrorCode::kUnavailable || call.HasExpired()) return object;
    started_version = reply->message.info.version;
    ROSTRUM_RETURN_IF_ERROR(call.SleepBeforeRetry(attempt_number));
  }
}

}  // namespace rostrum::client
