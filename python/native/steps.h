#pragma once

#include "blocking_call.h"

namespace rostrum::python {

// Defines the functions and classes of whole steps.
void BindSteps(nb::module_& module);

}  // namespace rostrum::python
