#include "client/memory/portable_dtype.h"

#include <algorithm>
#include <array>
#include <utility>

namespace rostrum::client {
namespace {

bool HasLongDouble(std::string_view dtype) {
  return std::ranges::any_of(std::array{"<f16", ">f16", "<c32", ">c32"}, [&](const char* type) {
    return dtype.find(type) != std::string_view::npos;
  });
}

std::string ChangeImpliedSuffix(std::string dtype, std::string_view old_suffix,
                                std::string_view new_suffix) {
  if (!HasLongDouble(dtype)) return dtype;
  // The field names of a structured dtype, which ends in a brace, may contain '@'.
  const size_t index = dtype.find_last_of("@}");
  if (index == std::string::npos || dtype[index] != '@') dtype += old_suffix;
  if (dtype.ends_with(new_suffix)) dtype.resize(dtype.size() - new_suffix.size());
  return dtype;
}

}  // namespace

std::string ConvertToStoredDtype(std::string dtype, std::string_view host_suffix) {
  return ChangeImpliedSuffix(std::move(dtype), host_suffix, kX87Suffix);
}

std::string ConvertToHostDtype(std::string dtype, std::string_view host_suffix) {
  return ChangeImpliedSuffix(std::move(dtype), kX87Suffix, host_suffix);
}

}  // namespace rostrum::client
