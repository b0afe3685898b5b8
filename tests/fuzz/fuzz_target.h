#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"

namespace rostrum {

// Each fuzzer defines this. It fails through ROSTRUM_CHECK or a sanitizer.
void FuzzParser(ByteView input);

// Removes the bytes of a T from the start of `input`. Missing bytes keep their default values.
template <typename T>
T ConsumeValue(ByteView& input) {
  T value{};
  const size_t size = std::min(input.size(), sizeof(value));
  std::copy_n(input.begin(), size, std::as_writable_bytes(std::span(&value, 1)).begin());
  input = input.subspan(size);
  return value;
}

}  // namespace rostrum
