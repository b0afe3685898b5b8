#pragma once

#include "blocking_call.h"

namespace rostrum::python {

// Defines rostrum._native.import_dlpack, for the element types that np.from_dlpack refuses.
void BindDlpackImport(nb::module_& module);

}  // namespace rostrum::python
