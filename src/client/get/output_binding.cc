#include "client/get/output_binding.h"

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "client/memory/memory_region.h"

namespace rostrum::client {
namespace {

// Returns the memory of `out` if it is bytes or a contiguous array of single bytes.
std::optional<ByteView> FindByteBuffer(const Payload& out) {
  if (const auto* bytes = std::get_if<ByteView>(&out)) return *bytes;
  const auto* array = std::get_if<ArrayView>(&out);
  if (array == nullptr || array->item_size != 1 || !EncodePayload(out).ok()) return std::nullopt;
  const StridedArray memory = ListElements(*array, array->is_column_major);
  if (memory.GetContiguousData() != array->data) return std::nullopt;
  return ByteView(memory.GetContiguousData(), memory.size());
}

Status ValidateBufferSize(ByteView buffer, uint64_t expected_size, const Object& object) {
  if (buffer.size() == expected_size) return {};
  return MakeError(ErrorCode::kInvalidArgument, "out has {} bytes, but {:?} has {}", buffer.size(),
                   object.info.name, expected_size);
}

Status BindArray(const ArrayView& out, const StoredArray& array, Object& object,
                 ObjectMemory& memory) {
  const ArrayDescription& expected = array.description;
  // The Fortran module has no arrays of rank 0.
  const bool receives_number = expected.shape.empty() && out.shape == std::vector<uint64_t>{1};
  if (out.dtype != expected.dtype || out.item_size != expected.item_size ||
      (out.shape != expected.shape && !receives_number)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has dtype {} and shape ({}), but {:?} has dtype {} and shape ({})",
                     expected.name.empty() ? "out" : fmt::format("out[{:?}]", expected.name),
                     out.dtype, fmt::join(out.shape, ", "), object.info.name, expected.dtype,
                     fmt::join(expected.shape, ", "));
  }
  ROSTRUM_RETURN_IF_ERROR(ValidateArrayMemory(out, array.size));
  memory.AddSegment(array.offset, ListElements(out, expected.is_column_major));
  object.arrays.push_back(out);
  return {};
}

Status BindNamedArrays(std::span<const ArrayView> out, const std::vector<StoredArray>& arrays,
                       Object& object, ObjectMemory& memory) {
  if (out.size() != arrays.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "out has {} arrays, but {:?} has {}", out.size(),
                     object.info.name, arrays.size());
  }
  std::map<std::string_view, const ArrayView*> out_by_name;
  for (const ArrayView& array : out) out_by_name[array.name] = &array;
  if (out_by_name.size() != out.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "out repeats the name of an array of {:?}",
                     object.info.name);
  }
  for (const StoredArray& array : arrays) {
    const auto entry = out_by_name.find(array.description.name);
    if (entry == out_by_name.end()) {
      return MakeError(ErrorCode::kInvalidArgument, "out lacks the array {:?} of {:?}",
                       array.description.name, object.info.name);
    }
    if (entry->second == nullptr) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the array {:?} of {:?} has several blocks, which out cannot receive",
                       array.description.name, object.info.name);
    }
    ROSTRUM_RETURN_IF_ERROR(
        BindArray(*std::exchange(entry->second, nullptr), array, object, memory));
  }
  return {};
}

}  // namespace

Result<ObjectMemory> BindBytes(const Payload& out, uint64_t size, Object& object) {
  const std::optional<ByteView> buffer = FindByteBuffer(out);
  if (!buffer) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "out must be a contiguous buffer of bytes, because {:?} holds bytes",
                     object.info.name);
  }
  ROSTRUM_RETURN_IF_ERROR(ValidateBufferSize(*buffer, size, object));
  object.bytes = *buffer;
  return ObjectMemory(*buffer);
}

Result<Payload> ProvideOutput(const std::optional<Payload>& out, uint64_t size, Object& object) {
  if (out) return *out;
  const Result<MemoryRegion> region = AllocatePrivateMemory(size);
  ROSTRUM_RETURN_IF_ERROR(region);
  object.owner = region->owner;
  return Payload(ByteView(region->bytes));
}

Status BindResultArray(const std::optional<Payload>& out, const ArrayDescription& result,
                       Object& object) {
  const uint64_t size = MakeArrayView(result, nullptr).GetByteCount();
  const Result<Payload> output = ProvideOutput(out, size, object);
  ROSTRUM_RETURN_IF_ERROR(output);
  object.kind = PayloadKind::kArray;
  return BindOutput(*output, {{result, 0, size}}, object).status();
}

Status CopyArray(const ArrayView& source, const ArrayView& out) {
  Object object{.info = {.name = source.name}};
  ObjectMemory memory;
  ROSTRUM_RETURN_IF_ERROR(
      BindArray(out, {DescribeArray(source), 0, source.GetByteCount()}, object, memory));
  memory.Write(0, {static_cast<const std::byte*>(source.data), source.GetByteCount()});
  return {};
}

Result<ObjectMemory> BindOutput(const Payload& out, const std::vector<StoredArray>& arrays,
                                Object& object) {
  if (object.kind == PayloadKind::kBytes) return BindBytes(out, object.info.size, object);
  const bool is_named = object.kind == PayloadKind::kNamedArrays;
  if (is_named != (GetPayloadKind(out) == PayloadKind::kNamedArrays)) {
    return MakeError(ErrorCode::kInvalidArgument, "out must be {0}, because {1:?} holds {0}",
                     is_named ? "named arrays" : "one array", object.info.name);
  }
  ObjectMemory memory;
  if (is_named) {
    ROSTRUM_RETURN_IF_ERROR(BindNamedArrays(GetArrays(out), arrays, object, memory));
  } else if (const auto* buffer = std::get_if<ByteView>(&out)) {
    ROSTRUM_RETURN_IF_ERROR(ValidateBufferSize(*buffer, arrays.front().size, object));
    const ArrayView elements = MakeArrayView(arrays.front().description, buffer->data());
    ROSTRUM_RETURN_IF_ERROR(BindArray(elements, arrays.front(), object, memory));
  } else {
    ROSTRUM_RETURN_IF_ERROR(BindArray(GetArrays(out).front(), arrays.front(), object, memory));
  }
  return memory;
}

}  // namespace rostrum::client
