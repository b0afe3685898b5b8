// Shares memory with Python through the buffer protocol, in both directions and without a copy.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "blocking_call.h"

namespace rostrum::python {

// A Payload over the memory of Python objects, which cannot be resized or freed meanwhile.
class BorrowedPayload {
 public:
  // `encoded` is a result of encode_payload in rostrum/_payload.py.
  explicit BorrowedPayload(nb::handle encoded);

  const Payload& payload() const { return payload_; }
  bool IsWritable() const;

 private:
  struct BufferDeleter {
    void operator()(Py_buffer* buffer) const;
  };

  const Py_buffer& BorrowBuffer(nb::handle exporter, int flags);
  ArrayView BorrowArray(nb::handle encoded);

  std::vector<std::unique_ptr<Py_buffer, BufferDeleter>> buffers_;
  Payload payload_;
};

// Client memory that stays valid for as long as Python refers to it.
struct ExportedBuffer {
  ByteView bytes;
  std::shared_ptr<const void> owner;
  bool is_writable = false;
};

// Decodes bytes that are not UTF-8 with `surrogateescape`.
nb::object ExportText(const std::string& text);

void BindExportedBuffer(nb::module_& module);

ExportedBuffer ExportSingleArrayBuffer(const Object& object);
// Returns one buffer for each of the named arrays.
std::vector<ExportedBuffer> ExportArrayBuffers(const Object& object);

// Returns the argument of decode_payload in rostrum/_payload.py.
nb::object ExportPayload(const Object& object);

}  // namespace rostrum::python
