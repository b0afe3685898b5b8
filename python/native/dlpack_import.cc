#include "dlpack_import.h"

#include <nanobind/ndarray.h>

namespace rostrum::python {
namespace {

using CpuArray = nb::ndarray<nb::ro, nb::device::cpu>;

// Returns (type code, bits, lanes, shape, strides in elements, address, owner of the memory).
nb::tuple ImportDlpack(const CpuArray& array) {
  nb::list shape;
  nb::list strides;
  for (size_t axis = 0; axis < array.ndim(); ++axis) {
    shape.append(array.shape(axis));
    strides.append(array.stride(axis));
  }
  const nb::capsule owner(new CpuArray(array),
                          [](void* pointer) noexcept { delete static_cast<CpuArray*>(pointer); });
  return nb::make_tuple(array.dtype().code, array.dtype().bits, array.dtype().lanes, shape, strides,
                        reinterpret_cast<uintptr_t>(array.data()), owner);
}

}  // namespace

void BindDlpackImport(nb::module_& module) {
  module.def("import_dlpack", ImportDlpack, nb::arg().noconvert());
}

}  // namespace rostrum::python
