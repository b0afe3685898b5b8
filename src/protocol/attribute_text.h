// Attributes are JSON with Python's three further numbers: NaN, Infinity and -Infinity.
#pragma once

#include <string>
#include <string_view>

#include "rostrum/status.h"

namespace rostrum {

// Fails unless `text` is an object that every client reads back unchanged.
Status ValidateAttributeText(std::string_view parameter, std::string_view text);

// Like ValidateAttributeText, but also accepts what release 0.1 has stored: repeated keys, any
// depth, and bytes after a NUL.
Status ValidateStoredAttributes(std::string_view text);

// Returns standard JSON in which each number of the valid `text` is a string of `prefix` and its
// spelling, so that no parser rounds or refuses it.
std::string QuoteNumbers(std::string_view text, std::string_view prefix);

}  // namespace rostrum
