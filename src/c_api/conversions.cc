#include "c_api/conversions.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/clock.h"

namespace rostrum::c_api {
namespace {

std::optional<Duration> ToOptionalDuration(const char* parameter, double seconds) {
  if (std::isnan(seconds))
    throw CallError(MakeError(ErrorCode::kInvalidArgument, "{} is NaN", parameter));
  return seconds < 0 ? std::nullopt : std::optional(FromSeconds(seconds));
}

void SetBlock(const rostrum_block* block, ArrayView& array) {
  if (block == nullptr || block->start == nullptr) return;
  const auto copy_values = [&](const uint64_t* values) {
    return std::vector<uint64_t>(values, values == nullptr ? values : values + array.shape.size());
  };
  array.block = {copy_values(block->start),
                 copy_values(RequirePointer("global_shape", block->global_shape)),
                 copy_values(block->ghost_before), copy_values(block->ghost_after)};
}

std::optional<Sequence> ToSequence(const rostrum_put_options& options) {
  const auto [source, origin, number] = options.event_sequence;
  if (source == 0) return ToOptional<uint64_t>("sequence", options.sequence);
  if (options.sequence == ROSTRUM_NONE) return Sequence({source, origin}, number);
  throw CallError({ErrorCode::kInvalidArgument, "sequence and event_sequence are both set"});
}

}  // namespace

std::vector<std::string> ToTexts(const char* parameter, const char* const* texts, uint64_t count) {
  std::vector<std::string> result;
  for (const char* text : ToSpan(parameter, texts, count))
    result.emplace_back(RequirePointer(parameter, text));
  return result;
}

CallOptions ToCallOptions(double timeout) {
  if (timeout < 0 && timeout != ROSTRUM_NO_TIMEOUT) {
    throw CallError(MakeError(ErrorCode::kInvalidArgument,
                              "timeout is {}; it must be at least 0, or -1 for no limit", timeout));
  }
  return {ToOptionalDuration("timeout", timeout).value_or(kNoTimeout)};
}

ArrayView ToArrayView(const rostrum_array* array) {
  const uint64_t dimension_count = RequirePointer("array", array)->dimension_count;
  const std::span shape = ToSpan("shape", array->shape, dimension_count);
  const std::span strides(array->strides, array->strides == nullptr ? 0 : dimension_count);
  return {.name = ToOptionalText(array->name),
          .dtype = RequirePointer("dtype", array->dtype),
          .item_size = array->item_size,
          .shape = {shape.begin(), shape.end()},
          .strides = {strides.begin(), strides.end()},
          .data = array->data,
          .is_column_major = array->is_column_major != 0};
}

Payload ToPayload(const rostrum_payload* payload) {
  if (RequirePointer("payload", payload)->kind == ROSTRUM_BYTES && payload->array_count == 0) {
    return ToSpan("bytes", static_cast<const std::byte*>(payload->bytes), payload->byte_count);
  }
  if (payload->kind == ROSTRUM_ARRAY && payload->array_count == 1)
    return ToArrayView(payload->arrays);
  if (payload->kind != ROSTRUM_NAMED_ARRAYS) {
    throw CallError(MakeError(ErrorCode::kInvalidArgument, "payload has kind {} and array_count {}",
                              payload->kind, payload->array_count));
  }
  std::vector<ArrayView> arrays;
  for (const rostrum_array& array : ToSpan("arrays", payload->arrays, payload->array_count))
    arrays.push_back(ToArrayView(&array));
  return arrays;
}

ArrayView ToArrayView(const rostrum_array* array, const rostrum_put_options* options) {
  ArrayView view = ToArrayView(array);
  SetBlock(CompleteOptions(options, ROSTRUM_PUT_OPTIONS_INIT).blocks, view);
  return view;
}

Payload ToPayload(const rostrum_payload* payload, const rostrum_put_options* options) {
  Payload result = ToPayload(payload);
  const rostrum_block* blocks = CompleteOptions(options, ROSTRUM_PUT_OPTIONS_INIT).blocks;
  if (auto* array = std::get_if<ArrayView>(&result)) SetBlock(blocks, *array);
  if (auto* arrays = std::get_if<std::vector<ArrayView>>(&result);
      arrays != nullptr && blocks != nullptr) {
    for (ArrayView& array : *arrays) SetBlock(blocks++, array);
  }
  return result;
}

StreamOptions ToStreamOptions(const rostrum_stream_options* given) {
  const auto options = CompleteOptions(given, ROSTRUM_STREAM_OPTIONS_INIT);
  return {
      .until_consumed = ToTexts("until_consumed", options.until_consumed, options.group_count),
      .keep_last = ToOptional<uint64_t>("keep_last", options.keep_last),
      .min_age = ToOptionalDuration("min_age", options.min_age),
      .tolerated_failures = ToOptional<uint32_t>("tolerated_failures", options.tolerated_failures),
      .durability = options.is_durable_on_disk != 0 ? Durability::kDisk : Durability::kMemory,
      .max_bytes = ToOptional<uint64_t>("max_bytes", options.max_bytes),
      .keep_steps = ToOptional<uint64_t>("keep_steps", options.keep_steps)};
}

StreamUpdate ToStreamUpdate(const rostrum_stream_options* given) {
  // The decomposition fails to compile if StreamOptions gains a field.
  const auto [groups, keep_last, min_age, failures, durability, max_bytes, keep_steps] =
      ToStreamOptions(given);
  StreamUpdate update{groups, keep_last, min_age, failures, durability, max_bytes, keep_steps};
  update.force = CompleteOptions(given, ROSTRUM_STREAM_OPTIONS_INIT).force != 0;
  return update;
}

PutOptions ToPutOptions(const rostrum_put_options* given) {
  const auto options = CompleteOptions(given, ROSTRUM_PUT_OPTIONS_INIT);
  return {.step = ToOptional<int64_t>("step", options.step),
          .attributes = ToOptionalText(options.attributes),
          .sequence = ToSequence(options),
          .run = ToOptional<RunId>("run", options.run)};
}

Selection ToSelection(const rostrum_range* ranges, uint64_t range_count) {
  Selection selection;
  for (const auto& [start, count, step] : ToSpan("selection", ranges, range_count)) {
    selection.emplace_back(IndexRange{start, count, step});
  }
  return selection;
}

GetOptions ToGetOptions(const rostrum_get_options* given) {
  const auto options = CompleteOptions(given, ROSTRUM_GET_OPTIONS_INIT);
  return {.selector = {.version = ToOptional<Version>("version", options.version),
                       .step = ToOptional<int64_t>("step", options.step),
                       .newer_than = ToOptional<Version>("newer_than", options.newer_than)},
          .wait = options.wait != 0,
          .copy = options.copy != 0,
          .out = options.out == nullptr ? std::nullopt : std::optional(ToPayload(options.out)),
          .part = {.array = options.array == nullptr ? std::nullopt
                                                     : std::optional<std::string>(options.array),
                   .offset = ToOptional<uint64_t>("offset", options.offset),
                   .length = ToOptional<uint64_t>("length", options.length),
                   .selection =
                       options.selection == nullptr && options.range_count == 0
                           ? std::nullopt
                           : std::optional(ToSelection(options.selection, options.range_count))}};
}

SubscribeOptions ToSubscribeOptions(const rostrum_subscribe_options* given) {
  const auto options = CompleteOptions(given, ROSTRUM_SUBSCRIBE_OPTIONS_INIT);
  return {.group = ToOptionalText(options.group),
          .start = options.start_at_latest != 0 ? StartPosition::kLatest : StartPosition::kEarliest,
          .copy = options.copy != 0,
          .complete_steps = options.complete_steps != 0,
          .max_in_flight = ToOptional<uint32_t>("max_in_flight", options.max_in_flight),
          .ack_timeout = ToOptionalDuration("ack_timeout", options.ack_timeout),
          .max_deliveries = ToOptional<uint32_t>("max_deliveries", options.max_deliveries)};
}

OwnedObject::OwnedObject(const Object& object)
    : OwnedObject(Event{.name = object.info.name,
                        .version = object.info.version,
                        .last_version = object.info.version,
                        .object = object},
                  /*is_from_subscription=*/false) {}

OwnedObject::OwnedObject(Event event, bool is_from_subscription)
    : rostrum_object{.attributes = ""},
      event_(std::move(event)),
      is_from_subscription_(is_from_subscription) {
  event_kind = static_cast<int64_t>(event_.kind);
  name = event_.name.c_str();
  pattern = event_.pattern.c_str();
  version = event_.version;
  last_version = event_.last_version;
  delivery_count = event_.delivery_count;
  step = event_.step.value_or(ROSTRUM_NONE);
  if (const std::optional<Sequence>& value = event_.sequence) {
    sequence = {value->source.id, value->source.origin, value->number};
  }
  if (!event_.object) return;
  const Object& object = *event_.object;
  step = object.info.step.value_or(ROSTRUM_NONE);
  run = object.info.run;
  size = object.info.size;
  checksum = object.info.checksum;
  attributes = object.info.attributes.c_str();
  for (const ArrayView& array : object.arrays) {
    arrays_.push_back({.name = array.name.c_str(),
                       .dtype = array.dtype.c_str(),
                       .item_size = array.item_size,
                       .dimension_count = array.shape.size(),
                       .shape = array.shape.data(),
                       .strides = array.strides.empty() ? nullptr : array.strides.data(),
                       .data = array.data,
                       .is_column_major = array.is_column_major ? 1 : 0});
  }
  payload = {static_cast<int64_t>(object.kind), object.bytes.data(), object.bytes.size(),
             arrays_.data(), arrays_.size()};
}

OwnedStreamInfo::OwnedStreamInfo(const StreamInfo& info)
    : rostrum_stream_info{&options_, info.is_closed ? 1 : 0}, groups_(info.options.until_consumed) {
  const auto convert_count = [](std::optional<uint64_t> count) {
    return count ? static_cast<int64_t>(std::min<uint64_t>(*count, INT64_MAX)) : ROSTRUM_NONE;
  };
  for (const std::string& group : groups_) group_pointers_.push_back(group.c_str());
  options_.until_consumed = group_pointers_.data();
  options_.group_count = groups_.size();
  options_.keep_last = convert_count(info.options.keep_last);
  if (info.options.min_age) options_.min_age = ToSeconds(*info.options.min_age);
  options_.tolerated_failures = convert_count(info.options.tolerated_failures);
  options_.is_durable_on_disk = info.options.durability == Durability::kDisk ? 1 : 0;
  options_.max_bytes = convert_count(info.options.max_bytes);
  options_.keep_steps = convert_count(info.options.keep_steps);
}

}  // namespace rostrum::c_api
