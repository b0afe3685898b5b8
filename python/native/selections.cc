#include "selections.h"

namespace rostrum::python {
namespace {

// NumPy takes a bool, and an array of rank 1 or more, for advanced indexing.
std::optional<AxisSelection> ToAxisSelection(nb::handle entry) {
  if (entry.is_none()) return NewAxis{};
  if (entry.ptr() == Py_Ellipsis) return Ellipsis{};
  Py_ssize_t start = 0;
  Py_ssize_t stop = 0;
  Py_ssize_t step = 0;
  if (PySlice_Check(entry.ptr()) != 0) {
    if (PySlice_Unpack(entry.ptr(), &start, &stop, &step) == 0) return Slice{start, stop, step};
  } else if (PyIndex_Check(entry.ptr()) != 0 && PyBool_Check(entry.ptr()) == 0 &&
             nb::cast<int>(nb::getattr(entry, "ndim", nb::int_(0))) == 0) {
    const int64_t index = PyNumber_AsSsize_t(entry.ptr(), PyExc_IndexError);
    if (PyErr_Occurred() == nullptr) return index;
  }
  PyErr_Clear();
  return std::nullopt;
}

}  // namespace

std::optional<Selection> ToSelection(nb::handle value) {
  if (value.is_none()) return std::nullopt;
  const nb::tuple entries =
      nb::isinstance<nb::tuple>(value) ? nb::borrow<nb::tuple>(value) : nb::make_tuple(value);
  Selection selection;
  for (const nb::handle entry : entries) {
    const std::optional<AxisSelection> axis = ToAxisSelection(entry);
    if (!axis) {
      RaiseInvalidArgument("selection", value,
                           "integers, slices with a step other than 0, None and one ..., as in "
                           "np.s_[4, 2:8, ::2]");
    }
    selection.push_back(*axis);
  }
  return selection;
}

}  // namespace rostrum::python
