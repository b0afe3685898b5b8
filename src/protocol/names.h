// The syntax of object names, streams, groups and patterns.
#pragma once

#include <cstddef>
#include <string_view>

#include "rostrum/status.h"

namespace rostrum {

inline constexpr size_t kMaxNameBytes = 1024;
// HOST_NAME_MAX. A percent-encoded label of this size fits in a file name.
inline constexpr size_t kMaxLabelBytes = 64;
inline constexpr size_t kMaxAttributeBytes = 65536;

// These return kInvalidArgument with the parameter, its value and the violated rule.
Status ValidateName(std::string_view name);
Status ValidateStreamName(std::string_view stream);
Status ValidateGroupName(std::string_view group);
// A label is the name of a node, a host or a rack.
Status ValidateLabel(std::string_view parameter, std::string_view label);
Status ValidateRecipeName(std::string_view recipe);
// A pattern is a name, or a prefix within one stream that ends in '*'.
Status ValidatePattern(std::string_view pattern);
// Attributes are empty or a JSON object.
Status ValidateAttributes(std::string_view attributes);
// Applies the rules for attributes to another parameter.
Status ValidateJsonObject(std::string_view parameter, std::string_view text);

// Returns the first component of a name or pattern.
constexpr std::string_view GetStreamName(std::string_view name) {
  return name.substr(0, name.find('/'));
}

// Returns the text that every name matching `pattern` starts with.
constexpr std::string_view GetPatternPrefix(std::string_view pattern) {
  return pattern.substr(0, pattern.find('*'));
}

constexpr bool MatchesPattern(std::string_view pattern, std::string_view name) {
  return pattern.ends_with('*') ? name.starts_with(GetPatternPrefix(pattern)) : name == pattern;
}

// True if some name matches both patterns.
constexpr bool PatternsOverlap(std::string_view first, std::string_view second) {
  return MatchesPattern(first, GetPatternPrefix(second)) ||
         MatchesPattern(second, GetPatternPrefix(first));
}

}  // namespace rostrum
