#include "buffers.h"

#include <nanobind/stl/string.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <array>

#include "arguments.h"
#include "client/memory/array_owners.h"

namespace rostrum::python {
namespace {

int FillBufferInfo(PyObject* exporter, Py_buffer* info, int flags) {
  const ExportedBuffer& buffer = *nb::inst_ptr<ExportedBuffer>(exporter);
  // NumPy treats a null address as a request to allocate.
  void* const data = buffer.bytes.empty() ? static_cast<void*>(exporter)
                                          : const_cast<std::byte*>(buffer.bytes.data());
  return PyBuffer_FillInfo(info, exporter, data, std::ssize(buffer.bytes),
                           buffer.is_writable ? 0 : 1, flags);
}

// `encoded` is (name, dtype, array), and for a block also its Geometry in rostrum/blocks.py.
std::optional<BlockGeometry> ToBlockGeometry(nb::handle encoded) {
  if (nb::len(encoded) == 3) return std::nullopt;
  const auto get_field = [&](int index) {
    return nb::cast<std::vector<uint64_t>>(encoded[3][index]);
  };
  return BlockGeometry{get_field(0), get_field(1), get_field(2), get_field(3)};
}

nb::tuple ExportArray(const ArrayView& array, ExportedBuffer buffer) {
  return nb::make_tuple(ExportText(array.name), ExportText(array.dtype), array.shape,
                        array.is_column_major, std::move(buffer));
}

}  // namespace

void BorrowedPayload::BufferDeleter::operator()(Py_buffer* buffer) const {
  PyBuffer_Release(buffer);
  delete buffer;
}

BorrowedPayload::BorrowedPayload(nb::handle encoded) {
  if (nb::isinstance<nb::tuple>(encoded)) {
    payload_ = BorrowArray(encoded);
  } else if (nb::isinstance<nb::list>(encoded)) {
    auto& arrays = payload_.emplace<std::vector<ArrayView>>();
    for (const nb::handle item : encoded) arrays.push_back(BorrowArray(item));
  } else {
    const Py_buffer& buffer = BorrowBuffer(encoded, PyBUF_SIMPLE);
    payload_ = ByteView(static_cast<const std::byte*>(buffer.buf), buffer.len);
  }
}

bool BorrowedPayload::IsWritable() const {
  return std::ranges::all_of(buffers_, [](const auto& buffer) { return buffer->readonly == 0; });
}

const Py_buffer& BorrowedPayload::BorrowBuffer(nb::handle exporter, int flags) {
  Py_buffer& buffer = *buffers_.emplace_back(new Py_buffer());
  if (PyObject_GetBuffer(exporter.ptr(), &buffer, flags) != 0) throw nb::python_error();
  return buffer;
}

ArrayView BorrowedPayload::BorrowArray(nb::handle encoded) {
  // Without PyBUF_FORMAT, NumPy also exports dtypes that have no format string, such as datetime64.
  const Py_buffer& buffer = BorrowBuffer(encoded[2], PyBUF_STRIDES);
  return {.name = std::string(ToText("array name", encoded[0])),
          .dtype = std::string(ToText("dtype", encoded[1])),
          .item_size = static_cast<uint64_t>(buffer.itemsize),
          .shape = {buffer.shape, buffer.shape + buffer.ndim},
          .strides = {buffer.strides, buffer.strides + buffer.ndim},
          .data = buffer.buf,
          .block = ToBlockGeometry(encoded)};
}

// C and Fortran producers can store such text.
nb::object ExportText(const std::string& text) {
  PyObject* const result = PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "surrogateescape");
  if (result == nullptr) throw nb::python_error();
  return nb::steal(result);
}

void BindExportedBuffer(nb::module_& module) {
  static const std::array<PyType_Slot, 2> kSlots = {
      {{Py_bf_getbuffer, reinterpret_cast<void*>(FillBufferInfo)}, {0, nullptr}}};
  const nb::class_<ExportedBuffer> buffer_class(module, "Buffer", nb::type_slots(kSlots.data()));
}

ExportedBuffer ExportSingleArrayBuffer(const Object& object) {
  return {client::GetArrayBytes(object.arrays.front()), object.owner, object.writable};
}

std::vector<ExportedBuffer> ExportArrayBuffers(const Object& object) {
  Result<std::vector<client::OwnedArray>> arrays = client::SeparateArrays(object);
  if (!arrays.ok()) RaiseError(arrays.status());
  std::vector<ExportedBuffer> buffers;
  buffers.reserve(arrays->size());
  for (auto& [bytes, owner] : *arrays)
    buffers.push_back({bytes, std::move(owner), object.writable});
  return buffers;
}

nb::object ExportPayload(const Object& object) {
  if (object.kind == PayloadKind::kBytes) {
    return nb::cast(ExportedBuffer{object.bytes, object.owner, object.writable});
  }
  if (object.kind == PayloadKind::kArray) {
    return ExportArray(object.arrays.front(), ExportSingleArrayBuffer(object));
  }
  std::vector<ExportedBuffer> buffers = ExportArrayBuffers(object);
  nb::list arrays;
  for (size_t index = 0; index < buffers.size(); ++index) {
    arrays.append(ExportArray(object.arrays[index], std::move(buffers[index])));
  }
  return arrays;
}

}  // namespace rostrum::python
