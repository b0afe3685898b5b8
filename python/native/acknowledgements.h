#pragma once

#include <nanobind/nanobind.h>

namespace rostrum::python {

// Adds AckFuture, and the functions that acknowledge in batches or asynchronously, or reject.
void BindAcknowledgements(nanobind::module_& module);

}  // namespace rostrum::python
