#pragma once

#include "blocking_call.h"

namespace rostrum::python {

// Defines the functions that get, list and retire many versions.
void BindBatches(nb::module_& module);

}  // namespace rostrum::python
