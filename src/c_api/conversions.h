// Converts between the types of the C API and those of the C++ client. Within this module, a failed
// conversion or call throws CallError, which the entry point turns into its return value.
#pragma once

#include <cstring>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "rostrum/c.h"
#include "rostrum/client.h"

namespace rostrum::c_api {

struct CallError : std::runtime_error {
  explicit CallError(const Status& status) : runtime_error(status.message()), code(status.code()) {}

  ErrorCode code;
};

inline void Unwrap(const Status& status) {
  if (!status.ok()) throw CallError(status);
}

template <typename T>
T Unwrap(Result<T> result) {
  Unwrap(result.status());
  return *std::move(result);
}

template <typename T>
T* RequirePointer(const char* parameter, T* pointer) {
  if (pointer != nullptr) return pointer;
  throw CallError(MakeError(ErrorCode::kInvalidArgument, "{} is NULL", parameter));
}

template <typename Integer>
Integer NarrowInteger(const char* parameter, int64_t value) {
  if (std::in_range<Integer>(value)) return value;
  throw CallError(
      MakeError(ErrorCode::kInvalidArgument, "{} is {}, which is out of range", parameter, value));
}

template <typename T>
std::span<const T> ToSpan(const char* parameter, const T* elements, uint64_t count) {
  return {count == 0 ? elements : RequirePointer(parameter, elements), count};
}

template <typename Integer>
std::optional<Integer> ToOptional(const char* parameter, int64_t value) {
  return value == ROSTRUM_NONE ? std::nullopt
                               : std::optional(NarrowInteger<Integer>(parameter, value));
}

// The fields that a caller with an older header lacks keep their values from `defaults`.
template <typename Options>
Options CompleteOptions(const Options* given, Options defaults) {
  if (given == nullptr) return defaults;
  if (given->struct_size == 0 || given->struct_size > sizeof(Options)) {
    throw CallError(MakeError(ErrorCode::kInvalidArgument,
                              "options.struct_size is {}, but this library has {}; initialize the "
                              "options with their _INIT macro",
                              given->struct_size, sizeof(Options)));
  }
  std::memcpy(&defaults, given, given->struct_size);
  return defaults;
}

inline std::string ToOptionalText(const char* text) { return text == nullptr ? "" : text; }
std::vector<std::string> ToTexts(const char* parameter, const char* const* texts, uint64_t count);

CallOptions ToCallOptions(double timeout);
ArrayView ToArrayView(const rostrum_array* array);
Payload ToPayload(const rostrum_payload* payload);
// These two add the `blocks` of `options`.
ArrayView ToArrayView(const rostrum_array* array, const rostrum_put_options* options);
Payload ToPayload(const rostrum_payload* payload, const rostrum_put_options* options);
StreamOptions ToStreamOptions(const rostrum_stream_options* given);
StreamUpdate ToStreamUpdate(const rostrum_stream_options* given);
PutOptions ToPutOptions(const rostrum_put_options* given);
Selection ToSelection(const rostrum_range* ranges, uint64_t range_count);
GetOptions ToGetOptions(const rostrum_get_options* given);
SubscribeOptions ToSubscribeOptions(const rostrum_subscribe_options* given);

// A rostrum_object with the memory that it points to.
class OwnedObject : public rostrum_object {
 public:
  explicit OwnedObject(Event event, bool is_from_subscription = true);
  explicit OwnedObject(const Object& object);
  OwnedObject(const OwnedObject&) = delete;
  OwnedObject& operator=(const OwnedObject&) = delete;

  const Event& event() const { return event_; }
  bool is_from_subscription() const { return is_from_subscription_; }
  int64_t id() const { return id_; }
  void set_id(int64_t id) { id_ = id; }

 private:
  int64_t id_ = 0;
  Event event_;
  bool is_from_subscription_ = false;
  std::vector<rostrum_array> arrays_;
};

// A rostrum_stream_info with the memory that it points to.
class OwnedStreamInfo : public rostrum_stream_info {
 public:
  explicit OwnedStreamInfo(const StreamInfo& info);
  OwnedStreamInfo(const OwnedStreamInfo&) = delete;
  OwnedStreamInfo& operator=(const OwnedStreamInfo&) = delete;

 private:
  std::vector<std::string> groups_;
  std::vector<const char*> group_pointers_;
  rostrum_stream_options options_ = ROSTRUM_STREAM_OPTIONS_INIT;
};

}  // namespace rostrum::c_api
