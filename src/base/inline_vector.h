#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

namespace rostrum {

// A sequence for rows that exist by the million. It stores up to kInlineCount elements in itself
// with a header of 8 bytes, where boost's small_vector has 24, and erases at either end in constant
// time. Every insertion and erasure invalidates pointers. It holds at most 2^28 elements.
// NOLINTBEGIN(readability-identifier-naming): the standard container interface.
template <typename T, size_t kInlineCount>
class InlineVector {
  static_assert(std::is_trivially_copyable_v<T> && kInlineCount > 0);

 public:
  using value_type = T;
  using const_iterator = const T*;

  InlineVector() = default;
  InlineVector(const InlineVector& other) : fields_(other.CopyFields(other.size())) {}
  InlineVector(InlineVector&& other) noexcept : fields_(std::exchange(other.fields_, {})) {}
  InlineVector& operator=(InlineVector other) noexcept {
    std::swap(fields_, other.fields_);
    return *this;
  }
  ~InlineVector() { clear(); }

  size_t size() const { return fields_.size; }
  bool empty() const { return size() == 0; }

  T* begin() { return GetElements(fields_); }
  const T* begin() const { return GetElements(fields_); }
  T* end() { return begin() + size(); }
  const T* end() const { return begin() + size(); }
  T& operator[](size_t index) { return begin()[index]; }
  const T& operator[](size_t index) const { return begin()[index]; }
  const T& front() const { return *begin(); }
  const T& back() const { return *(end() - 1); }

  void push_back(T value) { insert(end(), value); }

  void insert(const T* position, T value) {
    const ptrdiff_t index = position - begin();
    if (fields_.offset + size() == GetCapacity()) Reallocate(size() + size() / 4 + 1);
    ++fields_.size;
    std::copy_backward(begin() + index, end() - 1, end());
    begin()[index] = value;
  }

  void erase(const T* position) {
    const size_t index = position - begin();
    if (IsOnHeap(fields_) && index < size() / 2) {
      std::copy_backward(begin(), begin() + index, begin() + index + 1);
      ++fields_.offset;
    } else {
      std::copy(begin() + index + 1, end(), begin() + index);
    }
    --fields_.size;
    if (IsOnHeap(fields_) && size() <= std::max(kInlineCount, GetCapacity() / 4))
      Reallocate(size());
  }

  void clear() {
    if (IsOnHeap(fields_))
      std::allocator<T>().deallocate(fields_.storage.allocation, GetCapacity());
    fields_ = {};
  }

 private:
  union Storage {
    Storage() : elements() {}

    std::array<T, kInlineCount> elements;
    T* allocation;
  };

  struct Fields {
    Storage storage;
    uint64_t size : 29 = 0;
    uint64_t offset : 29 = 0;        // Of the first element in the allocation.
    uint64_t capacity_log2 : 6 = 0;  // 0 while the elements are inline.
  };

  static bool IsOnHeap(const Fields& fields) { return fields.capacity_log2 != 0; }
  static auto* GetElements(auto& fields) {
    return IsOnHeap(fields) ? fields.storage.allocation + fields.offset
                            : fields.storage.elements.data();
  }

  size_t GetCapacity() const {
    return IsOnHeap(fields_) ? size_t{1} << fields_.capacity_log2 : kInlineCount;
  }

  // The caller owns the allocation of the result.
  Fields CopyFields(size_t min_capacity) const {
    Fields fields{.size = fields_.size};
    if (min_capacity > kInlineCount) {
      fields.capacity_log2 = std::bit_width(min_capacity - 1);
      fields.storage.allocation = std::allocator<T>().allocate(std::bit_ceil(min_capacity));
    }
    std::uninitialized_copy(begin(), end(), GetElements(fields));
    return fields;
  }

  void Reallocate(size_t min_capacity) {
    const Fields fields = CopyFields(min_capacity);
    clear();
    fields_ = fields;
  }

  Fields fields_;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace rostrum
