// The one error convention of Rostrum: Status for "done or failed", Result<T> for a value.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

namespace rostrum {

// The numeric values are part of the wire format, the stored formats and the C ABI.
enum class ErrorCode : uint8_t {
  kOk = 0,
  kNotFound = 1,           // The name or version has not been published.
  kRetired = 2,            // The version was published and has been retired.
  kLost = 3,               // Failures exceeded the protection level.
  kBackpressure = 4,       // There was no capacity before the timeout. Nothing was committed.
  kUnavailable = 5,        // A required node did not answer. No put was committed.
  kOutcomeUnknown = 6,     // The request was sent, and may or may not have taken effect.
  kAlreadyExists = 7,      // The sequence or step has committed, or the stream has other options.
  kStaleSequence = 8,      // The sequence is too old to check, or out of order.
  kInvalidArgument = 9,    // The message names the parameter and its value.
  kPermissionDenied = 10,  // The space's token is unreadable or wrong.
  kCancelled = 11,         // The caller interrupted the call, or closed its handle.
  kIoError = 12,           // A system call failed.
  // The service handles the following two codes itself. Client calls never return them.
  kCorruption = 13,  // Bytes failed their checksum or could not be parsed.
  kNotLeader = 14,   // The node does not lead the Raft group. The request had no effect.
  kFenced = 15,      // The run is not the current one of its stream. Nothing was committed.
};

// Success, or an error code with a message for people. Programs should test only the code.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode code() const { return code_; }
  const std::string& message() const { return message_; }

  // Lets generic code treat Status and Result<T> alike.
  const Status& status() const { return *this; }

 private:
  ErrorCode code_ = ErrorCode::kOk;
  std::string message_;
};

// A value, or the error that prevented it. Accessing the value of an error throws
// std::bad_optional_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  // NOLINTBEGIN(google-explicit-constructor): functions return either alternative directly.
  Result(const T& value) : value_(value) {}
  Result(T&& value) : value_(std::move(value)) {}
  Result(Status error) : status_(std::move(error)) {}
  // NOLINTEND(google-explicit-constructor)

  bool ok() const { return value_.has_value(); }
  ErrorCode code() const { return status_.code(); }
  const Status& status() const { return status_; }

  T& operator*() & { return value_.value(); }
  const T& operator*() const& { return value_.value(); }
  T&& operator*() && { return std::move(value_).value(); }
  T* operator->() { return &value_.value(); }
  const T* operator->() const { return &value_.value(); }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace rostrum
