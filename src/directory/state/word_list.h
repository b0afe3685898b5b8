#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/inline_vector.h"

namespace rostrum {

// A sequence of words that takes one word. A single element below 2^63 is stored in that word.
// Otherwise the word has its top bit set, and the address of the elements in the other bits.
// NOLINTBEGIN(readability-identifier-naming): the standard container interface.
class WordList {
 public:
  using value_type = uint64_t;

  WordList() = default;
  WordList(const WordList& other) : bits_(other.bits_) {
    if (const Elements* elements = other.GetElements()) SetElements(new Elements(*elements));
  }
  WordList(WordList&& other) noexcept : bits_(std::exchange(other.bits_, kAddressFlag)) {}
  WordList& operator=(WordList other) noexcept {
    std::swap(bits_, other.bits_);
    return *this;
  }
  ~WordList() { delete GetElements(); }

  bool empty() const { return bits_ == kAddressFlag; }
  size_t size() const {
    if (empty()) return 0;
    return GetElements() == nullptr ? 1 : GetElements()->size();
  }
  const uint64_t* begin() const {
    return GetElements() == nullptr ? &bits_ : GetElements()->begin();
  }
  const uint64_t* end() const { return begin() + size(); }

  void push_back(uint64_t value) { insert(end(), value); }
  void insert(const uint64_t* position, uint64_t value) {
    if (empty() && value < kAddressFlag) {
      bits_ = value;
      return;
    }
    const ptrdiff_t index = position - begin();
    Elements& elements = GetMutableElements();
    elements.insert(elements.begin() + index, value);
  }
  void clear() { *this = {}; }

  using Elements = InlineVector<uint64_t, 3>;

  // Allocates, unless the elements already have an address.
  Elements& GetMutableElements() {
    if (Elements* elements = GetElements()) return *elements;
    auto* elements = new Elements();
    if (!empty()) elements->push_back(bits_);
    SetElements(elements);
    return *elements;
  }

 private:
  static constexpr uint64_t kAddressFlag = uint64_t{1} << 63;

  // An address is even, so the shift loses nothing.
  void SetElements(Elements* elements) {
    bits_ = kAddressFlag | std::bit_cast<uint64_t>(elements) >> 1;
  }
  Elements* GetElements() const {
    return bits_ > kAddressFlag ? std::bit_cast<Elements*>(bits_ << 1) : nullptr;
  }

  uint64_t bits_ = kAddressFlag;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace rostrum
