#include "client/get/partial_read.h"

#include <algorithm>

#include "client/get/output_binding.h"

namespace rostrum::client {
namespace {

Result<Bytes> ReadVerifiedPrefix(ObjectSource& source, const Object& object, uint64_t size) {
  Bytes prefix(std::min(size, object.info.size));
  ROSTRUM_RETURN_IF_ERROR(source.ReadRange(0, prefix.size(), ObjectMemory(prefix)));
  return prefix;
}

Result<StoredArray> LocateArray(ObjectSource& source, const Object& object,
                                const std::string& name) {
  Result<Bytes> header = ReadVerifiedPrefix(source, object, kMinChunkBytes);
  ROSTRUM_RETURN_IF_ERROR(header);
  const Result<uint64_t> header_size = DecodeHeaderSize(*header);
  if (header_size.ok() && *header_size > header->size())
    header = ReadVerifiedPrefix(source, object, *header_size);
  ROSTRUM_RETURN_IF_ERROR(header);
  const auto arrays = DecodeHeader(object.kind, *header, object.info.size);
  if (!arrays.ok()) return Status(ErrorCode::kInvalidArgument, arrays.status().message());
  for (StoredArray array : *arrays) {
    if (std::exchange(array.description.name, "") == name) return array;
  }
  return MakeError(ErrorCode::kInvalidArgument, "version {} of {:?} has no array {:?}",
                   object.info.version, object.info.name, name);
}

// A byte range has an empty description.
Result<StoredArray> LocatePart(ObjectSource& source, const Object& object, const ObjectPart& part) {
  if (part.array && (part.offset || part.length)) {
    return Status(ErrorCode::kInvalidArgument, "array cannot be combined with offset or length");
  }
  if (object.kind != (part.array ? PayloadKind::kNamedArrays : PayloadKind::kBytes)) {
    return MakeError(
        ErrorCode::kInvalidArgument, "{}, which {:?} does not hold",
        part.array ? "array selects from named arrays" : "offset and length select from bytes",
        object.info.name);
  }
  if (part.array) return LocateArray(source, object, *part.array);
  const uint64_t size = object.info.size;
  const uint64_t offset = part.offset.value_or(0);
  if (offset > size || part.length > size - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and length {} exceed the {} bytes of {:?}", offset,
                     part.length.value_or(0), size, object.info.name);
  }
  return StoredArray{.offset = offset, .size = part.length.value_or(size - offset)};
}

}  // namespace

Status LoadPart(ObjectSource& source, const GetOptions& options, Object& object) {
  const Result<StoredArray> part = LocatePart(source, object, options.part);
  ROSTRUM_RETURN_IF_ERROR(part);
  std::optional<Payload> out = options.out;
  if (!out) {
    const Result<MemoryRegion> region = AllocatePrivateMemory(part->size);
    ROSTRUM_RETURN_IF_ERROR(region);
    object.owner = region->owner;
    object.writable = options.copy;
    out = ByteView(region->bytes);
  }
  if (options.part.array) object.kind = PayloadKind::kArray;
  const Result<ObjectMemory> destination = options.part.array
                                               ? BindOutput(*out, {*part}, object)
                                               : BindBytes(*out, part->offset, part->size, object);
  ROSTRUM_RETURN_IF_ERROR(destination);
  return source.ReadRange(part->offset, part->size, *destination);
}

}  // namespace rostrum::client
