#pragma once

#include <cstddef>
#include <memory>
#include <utility>

namespace rostrum {

// A field that most rows leave at its default value, where it takes only a pointer.
template <typename T>
class SparseField {
 public:
  SparseField() = default;
  SparseField(const SparseField& other)
      : value_(other.value_ ? std::make_unique<T>(*other.value_) : nullptr) {}
  SparseField(SparseField&& other) noexcept = default;
  SparseField& operator=(SparseField other) noexcept {
    value_ = std::move(other.value_);
    return *this;
  }

  const T& GetValue() const {
    static const T kDefaultValue;
    return value_ ? *value_ : kDefaultValue;
  }
  const T* operator->() const { return &GetValue(); }

  T& GetMutableValue() {
    if (!value_) value_ = std::make_unique<T>();
    return *value_;
  }

  // NOLINTBEGIN(readability-identifier-naming): the codec sees a container of at most one element.
  using value_type = T;
  size_t size() const { return value_ ? 1 : 0; }
  const T* begin() const { return value_.get(); }
  const T* end() const { return begin() + size(); }
  void clear() { value_.reset(); }
  void insert(const T* /*position*/, T value) { GetMutableValue() = std::move(value); }
  // NOLINTEND(readability-identifier-naming)

 private:
  std::unique_ptr<T> value_;
};

}  // namespace rostrum
