#pragma once

#include <string>

#include "rostrum/object.h"
#include "rostrum/status.h"

namespace rostrum {

// Returns what precedes the elements of `array` in the format that numpy.lib.format documents.
Result<std::string> MakeNpyHeader(const ArrayView& array);

}  // namespace rostrum
