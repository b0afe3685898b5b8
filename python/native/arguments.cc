#include "arguments.h"

#include <cmath>

#include "base/clock.h"
#include "base/errors.h"

namespace rostrum::python {

void RaiseInvalidArgument(const char* parameter, nb::handle value, std::string_view expected) {
  RaiseError(MakeError(ErrorCode::kInvalidArgument, "{} is {:.200}; it must be {}", parameter,
                       nb::repr(value).c_str(), expected));
}

std::string_view ToText(const char* parameter, nb::handle value) {
  Py_ssize_t size = 0;
  const char* text = PyUnicode_AsUTF8AndSize(value.ptr(), &size);
  if (text != nullptr) return {text, static_cast<size_t>(size)};
  PyErr_Clear();
  RaiseInvalidArgument(parameter, value, "a string that UTF-8 can encode");
}

std::vector<std::string> ToTextList(const char* parameter, nb::handle value) {
  if (nb::isinstance<nb::str>(value)) return {std::string(ToText(parameter, value))};
  if (!nb::isinstance<nb::iterable>(value))
    RaiseInvalidArgument(parameter, value, "a list of strings");
  std::vector<std::string> texts;
  for (const nb::handle item : value) texts.emplace_back(ToText(parameter, item));
  return texts;
}

std::optional<Duration> ToOptionalDuration(const char* parameter, nb::handle value) {
  if (value.is_none()) return std::nullopt;
  double seconds = 0;
  if (!nb::try_cast(value, seconds) || std::isnan(seconds) || seconds < 0) {
    RaiseInvalidArgument(parameter, value, "None or a non-negative number of seconds");
  }
  return FromSeconds(seconds);
}

}  // namespace rostrum::python
