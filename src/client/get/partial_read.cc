#include "client/get/partial_read.h"

#include <algorithm>

#include "client/get/array_selection.h"
#include "client/get/output_binding.h"

namespace rostrum::client {
namespace {

Status ReadByteRange(ObjectSource& source, uint64_t offset, ByteView destination) {
  if (destination.empty()) return {};
  return source.ReadSelection({{offset, destination.size()}, StridedArray(destination)});
}

Result<std::vector<StoredArray>> ReadVerifiedHeader(ObjectSource& source, const Object& object) {
  Bytes header(std::min(kHeaderPrefixBytes, object.info.size));
  ROSTRUM_RETURN_IF_ERROR(ReadByteRange(source, 0, header));
  const size_t prefix_size = header.size();
  if (const Result<uint64_t> size = DecodeHeaderSize(header); size.ok() && *size > prefix_size) {
    header.resize(std::min(*size, object.info.size));
    ROSTRUM_RETURN_IF_ERROR(
        ReadByteRange(source, prefix_size, ByteView(header).subspan(prefix_size)));
  }
  Result<std::vector<StoredArray>> arrays = DecodeHeader(object.kind, header, object.info.size);
  return arrays.ok() ? arrays : Status(ErrorCode::kInvalidArgument, arrays.status().message());
}

Result<StoredArray> LocateArray(ObjectSource& source, const Object& object,
                                const std::string& name) {
  const Result<std::vector<StoredArray>> arrays = ReadVerifiedHeader(source, object);
  ROSTRUM_RETURN_IF_ERROR(arrays);
  const auto has_name = [&](const StoredArray& array) { return array.description.name == name; };
  const auto count = std::ranges::count_if(*arrays, has_name);
  if (count == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "version {} of {:?} has no array {:?}",
                     object.info.version, object.info.name, name);
  }
  if (count > 1) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "version {} of {:?} has {} blocks of array {:?}; get the whole object, or read "
        "the array from its step",
        object.info.version, object.info.name, count, name);
  }
  StoredArray array = *std::ranges::find_if(*arrays, has_name);
  array.description.name.clear();
  return array;
}

Status ValidatePart(const ObjectPart& part, const Object& object) {
  if ((part.array || part.selection) && (part.offset || part.length)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} cannot be combined with offset or length",
                     part.array ? "array" : "selection");
  }
  const auto require_kind = [&](PayloadKind kind, std::string_view rule) -> Status {
    if (object.kind == kind) return {};
    return MakeError(ErrorCode::kInvalidArgument, "{}, which {:?} does not hold", rule,
                     object.info.name);
  };
  if (part.array) return require_kind(PayloadKind::kNamedArrays, "array selects from named arrays");
  if (part.selection) {
    return require_kind(PayloadKind::kArray, "selection without array selects from one array");
  }
  return require_kind(PayloadKind::kBytes, "offset and length select from bytes");
}

Status LoadByteRange(ObjectSource& source, const GetOptions& options, Object& object) {
  const ObjectPart& part = options.part;
  const uint64_t size = object.info.size;
  const uint64_t offset = part.offset.value_or(0);
  if (offset > size || part.length > size - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and length {} exceed the {} bytes of {:?}", offset,
                     part.length.value_or(0), size, object.info.name);
  }
  const uint64_t length = part.length.value_or(size - offset);
  const Result<Payload> out = ProvideOutput(options.out, length, object);
  ROSTRUM_RETURN_IF_ERROR(out);
  ROSTRUM_RETURN_IF_ERROR(BindBytes(*out, length, object));
  return ReadByteRange(source, offset, object.bytes);
}

Status LoadArraySelection(ObjectSource& source, const GetOptions& options, Object& object) {
  const Result<StoredArray> array = LocateArray(source, object, options.part.array.value_or(""));
  ROSTRUM_RETURN_IF_ERROR(array);
  const ArrayDescription& stored = array->description;
  const Result<ResolvedSelection> selection =
      ResolveSelection(options.part.selection.value_or(Selection()), stored.shape);
  ROSTRUM_RETURN_IF_ERROR(selection);
  ArrayDescription result = stored;
  result.shape = selection->result_shape;
  ROSTRUM_RETURN_IF_ERROR(BindResultArray(options.out, result, object));
  const std::optional<BoxCopy> copy = PlanBoxCopy(
      *selection, *array, BoxMapping::MakeIdentity(stored.shape), object.arrays.front());
  return copy ? source.ReadSelection(*copy) : Status();
}

}  // namespace

Status LoadPart(ObjectSource& source, const GetOptions& options, Object& object) {
  ROSTRUM_RETURN_IF_ERROR(ValidatePart(options.part, object));
  object.writable = options.copy && !options.out;
  return object.kind == PayloadKind::kBytes ? LoadByteRange(source, options, object)
                                            : LoadArraySelection(source, options, object);
}

}  // namespace rostrum::client
