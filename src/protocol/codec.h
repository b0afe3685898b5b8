// The binary encoding of messages, log commands, snapshots and file headers. A schema is a plain
// aggregate, which Boost.PFR reflects.
//
//   integer, enum, Duration   LEB128 varint; signed values are zigzag-encoded
//   string, container         element count, then the elements
//   std::array, std::pair     the elements
//   optional                  0, or 1 and the value
//   variant                   alternative index, then the value
//   aggregate                 32 plus the size of the fields in bytes, then the fields
//
// Stored data stays readable if fields and alternatives are only ever appended: fields that the
// input lacks keep their default values, and fields that the schema lacks are skipped. A field that
// must not be skipped needs a new feature level (protocol/feature_level.h).
//
// In version 1 of each format, an aggregate starts with its field count, which is below 32. Each
// aggregate thus identifies its own encoding, and one log can hold the commands of both versions.
#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "rostrum/status.h"
#include "rostrum/types.h"

namespace rostrum {
namespace codec_internal {

inline constexpr uint64_t kAggregateSizeBias = 32;

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <typename T>
concept ByteString = std::is_same_v<T, Bytes> || requires(T text) { text.substr().c_str(); };
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };
template <typename T>
concept Container = requires(T container) { container.end(); };
template <typename T>
concept Map = requires { typename T::mapped_type; };

}  // namespace codec_internal

// Appends encoded values to a buffer.
class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(output) {}

  template <typename T>
  void Write(const T& value) {
    if constexpr (std::is_unsigned_v<T>) {
      WriteVarint(value);
    } else if constexpr (std::is_integral_v<T>) {
      WriteVarint((static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else if constexpr (std::is_enum_v<T>) {
      Write(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_same_v<T, Duration>) {
      Write(value.count());
    } else if constexpr (std::is_same_v<T, Status>) {
      Write(value.code());
      if (!value.ok()) Write(value.message());
    } else if constexpr (codec_internal::kIsInstance<T, Result>) {
      Write(value.status());
      if (value.ok()) Write(*value);
    } else if constexpr (codec_internal::ByteString<T>) {
      WriteByteString(std::as_bytes(std::span(value)));
    } else if constexpr (codec_internal::kIsInstance<T, std::optional>) {
      Write(value.has_value());
      if (value) Write(*value);
    } else if constexpr (codec_internal::kIsInstance<T, std::variant>) {
      WriteVarint(value.index());
      std::visit([this](const auto& alternative) { this->Write(alternative); }, value);
    } else if constexpr (codec_internal::TupleLike<T>) {
      std::apply([this](const auto&... elements) { (this->Write(elements), ...); }, value);
    } else if constexpr (codec_internal::Container<T>) {
      WriteVarint(value.size());
      for (const auto& element : value) Write(element);
    } else {
      const size_t prefix_offset = output_.size();
      output_.emplace_back();
      if constexpr (!std::is_empty_v<T>) {
        boost::pfr::for_each_field(value, [this](const auto& field) { this->Write(field); });
      }
      WriteAggregatePrefix(prefix_offset);
    }
  }

 private:
  // Replaces the one byte that was reserved before the fields.
  void WriteAggregatePrefix(size_t prefix_offset);
  void WriteVarint(uint64_t value);
  void WriteByteString(ByteView bytes);

  Bytes& output_;
};

// Reads values from untrusted input. Memory use is proportional to the input size. After the first
// malformed value, every further read yields zeros and Finish returns kCorruption.
class Decoder {
 public:
  explicit Decoder(ByteView input) : input_(input) {}

  template <typename T>
  void Read(T& value) {
    if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(ReadVarint(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t zigzag = ReadValue<std::make_unsigned_t<T>>();
      value = static_cast<T>((zigzag >> 1) ^ -(zigzag & 1));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(ReadValue<std::underlying_type_t<T>>());
    } else if constexpr (std::is_same_v<T, Duration>) {
      value = Duration(ReadValue<Duration::rep>());
    } else if constexpr (std::is_same_v<T, Status>) {
      const auto code = ReadValue<ErrorCode>();
      value = code == ErrorCode::kOk ? Status() : Status(code, ReadValue<std::string>());
    } else if constexpr (codec_internal::ByteString<T>) {
      const ByteView bytes = ReadByteString();
      const auto* first = reinterpret_cast<const typename T::value_type*>(bytes.data());
      value.assign(first, first + bytes.size());
    } else if constexpr (codec_internal::kIsInstance<T, std::optional>) {
      value.reset();
      if (ReadValue<bool>()) value.emplace(ReadValue<typename T::value_type>());
    } else if constexpr (codec_internal::kIsInstance<T, std::variant>) {
      ReadVariant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (codec_internal::TupleLike<T>) {
      std::apply([this](auto&... elements) { (this->Read(elements), ...); }, value);
    } else if constexpr (codec_internal::Container<T>) {
      ReadContainer(value);
    } else {
      ReadAggregate(value);
    }
  }

  template <typename T>
  T ReadValue() {
    T value{};
    Read(value);
    return value;
  }

  // Succeeds if every value was well formed and no input remains.
  Status Finish() const;

 private:
  struct AggregateFrame {
    std::optional<uint64_t> field_count;  // Only in version 1.
    ByteView remaining_input;             // Only in later versions.
  };

  // Between these calls, the input ends with the aggregate if its size is known.
  AggregateFrame BeginAggregate(uint64_t schema_field_count);
  void EndAggregate(const AggregateFrame& frame);
  uint64_t ReadVarint(uint64_t max_value);
  ByteView ReadByteString();
  void MarkMalformed();

  template <typename T, size_t... kIndexes>
  void ReadVariant(T& value, std::index_sequence<kIndexes...> /*indexes*/) {
    const uint64_t index = ReadVarint(sizeof...(kIndexes) - 1);
    ((index == kIndexes ? Read(value.template emplace<kIndexes>()) : void()), ...);
  }

  template <typename T>
  void ReadContainer(T& container) {
    container.clear();
    // Every element takes at least one byte.
    for (uint64_t count = ReadVarint(input_.size()); count > 0 && !is_malformed_; --count) {
      if constexpr (codec_internal::Map<T>) {
        Read(container[ReadValue<typename T::key_type>()]);
      } else {
        container.insert(container.end(), ReadValue<typename T::value_type>());
      }
    }
  }

  template <typename T>
  void ReadAggregate(T& value) {
    const AggregateFrame frame = BeginAggregate(boost::pfr::tuple_size_v<T>);
    if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (frame.field_count ? index < *frame.field_count : !input_.empty()) this->Read(field);
      });
    }
    EndAggregate(frame);
  }

  ByteView input_;
  bool is_malformed_ = false;
};

template <typename T>
Bytes Encode(const T& value) {
  constexpr size_t kInitialCapacity = 128;
  Bytes output;
  output.reserve(kInitialCapacity);
  Encoder(output).Write(value);
  return output;
}

// Returns a value that encodes as `aggregate` did in version 1, for bytes that can never change.
// No field may be an aggregate.
template <typename T>
auto ToVersion1Aggregate(const T& aggregate) {
  return std::pair(boost::pfr::tuple_size_v<T>, boost::pfr::structure_to_tuple(aggregate));
}

template <typename T>
Result<T> Decode(ByteView input) {
  Decoder decoder(input);
  T value = decoder.ReadValue<T>();
  if (Status status = decoder.Finish(); !status.ok()) return status;
  return value;
}

// Decodes the output of Encode(Result<T>) or, for an error, of Encode(Status).
template <typename T>
Result<T> DecodeResult(ByteView input) {
  Decoder decoder(input);
  auto encoded_status = decoder.ReadValue<Status>();
  T value{};
  if (encoded_status.ok()) decoder.Read(value);
  if (Status status = decoder.Finish(); !status.ok()) return status;
  if (!encoded_status.ok()) return encoded_status;
  return value;
}

}  // namespace rostrum
