#pragma once

#include <optional>

#include "arguments.h"

namespace rostrum::python {

// Accepts None, or what np.s_ returns for NumPy's basic indexing.
std::optional<Selection> ToSelection(nb::handle value);

}  // namespace rostrum::python
