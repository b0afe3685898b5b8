#pragma once

#include "blocking_call.h"

namespace rostrum::python {

// Defines rostrum._native.SampleQueue, which StreamDataset uses.
void BindSampleQueue(nb::module_& module);

}  // namespace rostrum::python
