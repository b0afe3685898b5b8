#pragma once

#include <adios2/common/ADIOSTypes.h>

#include <complex>
#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string>
#include <type_traits>

namespace rostrum::adios2_engine {

// Calls `function` with a value of the C++ type that `type` stands for.
template <typename Function>
auto VisitType(adios2::DataType type, const Function& function) {
  using adios2::DataType;
  // clang-format off
  switch (type) {
    case DataType::Int8: return function(int8_t{});
    case DataType::Int16: return function(int16_t{});
    case DataType::Int32: return function(int32_t{});
    case DataType::Int64: return function(int64_t{});
    case DataType::UInt8: return function(uint8_t{});
    case DataType::UInt16: return function(uint16_t{});
    case DataType::UInt32: return function(uint32_t{});
    case DataType::UInt64: return function(uint64_t{});
    case DataType::Float: return function(float{});
    case DataType::Double: return function(double{});
    case DataType::LongDouble: return function(0.0L);
    case DataType::FloatComplex: return function(std::complex<float>{});
    case DataType::DoubleComplex: return function(std::complex<double>{});
    case DataType::String: return function(std::string{});
    case DataType::Char: return function(char{});
    default: throw std::invalid_argument("rostrum: unsupported type " + adios2::ToString(type));
  }
  // clang-format on
}

// Returns the NumPy type string of an array's elements.
inline std::string GetDtype(adios2::DataType type) {
  return VisitType(type, [](auto element) -> std::string {
    using T = decltype(element);
    if (std::is_same_v<T, char>) return "|S1";
    const char* integer_kind = std::is_signed_v<T> ? "i" : "u";
    const char* float_kind = std::is_floating_point_v<T> ? "f" : "c";
    return std::string(sizeof(T) == 1 ? "|" : "<") +
           (std::is_integral_v<T> ? integer_kind : float_kind) + std::to_string(sizeof(T));
  });
}

template <typename T>
std::string EncodeElement(const T& element) {
  return {reinterpret_cast<const char*>(&element), sizeof(T)};
}
inline std::string EncodeElement(const std::string& element) { return element; }

template <typename T>
T DecodeElement(const std::string& bytes) {
  if constexpr (std::is_same_v<T, std::string>) {
    return bytes;
  } else {
    if (bytes.size() != sizeof(T)) throw std::runtime_error("rostrum: a value has a wrong size");
    T element;
    std::memcpy(&element, bytes.data(), sizeof(T));
    return element;
  }
}

}  // namespace rostrum::adios2_engine
