#include "adios2_engine/step_metadata.h"

#include <cstdint>
#include <memory>
#include <stdexcept>
#include <type_traits>

namespace rostrum::adios2_engine {
namespace {

// Spaces store the encoding, so a change needs another number. Enumerators have the values of
// ADIOS2 2.11 and 2.12.
constexpr uint64_t kFormatVersion = 2;

template <typename Record, typename Visitor>
void VisitFields(Record& record, Visitor& visitor) {
  using Type = std::remove_const_t<Record>;
  if constexpr (std::is_same_v<Type, BlockRecord>) {
    visitor(record.start, record.count, record.value, record.min, record.max);
    if (visitor.format_version >= 2) visitor(record.is_packed, record.packed_offset);
  } else if constexpr (std::is_same_v<Type, VariableRecord>) {
    visitor(record.type, record.kind, record.shape, record.blocks);
  } else if constexpr (std::is_same_v<Type, AttributeRecord>) {
    visitor(record.type, record.is_single_value, record.elements);
    if (visitor.format_version >= 2) visitor(record.change_step);
  } else {
    visitor(record.is_column_major, record.variables, record.attributes);
  }
}

// Integers are in LEB128, and each container starts with its size.
class Encoder {
 public:
  template <typename... Fields>
  void operator()(const Fields&... fields) {
    (Append(fields), ...);
  }

  std::string bytes;
  uint64_t format_version = kFormatVersion;

 private:
  template <typename T>
  void Append(const T& value) {
    if constexpr (std::is_class_v<T>) {
      VisitFields(value, *this);
    } else {
      auto number = static_cast<uint64_t>(value);
      for (; number >= 0x80; number >>= 7) bytes.push_back(static_cast<char>(number | 0x80));
      bytes.push_back(static_cast<char>(number));
    }
  }
  void Append(const std::string& text) {
    Append(text.size());
    bytes += text;
  }
  template <typename T>
  void Append(const std::vector<T>& elements) {
    Append(elements.size());
    for (const T& element : elements) Append(element);
  }
  template <typename T>
  void Append(const std::map<std::string, T>& entries) {
    Append(entries.size());
    for (const auto& entry : entries) (*this)(entry.first, entry.second);
  }
};

class Decoder {
 public:
  template <typename... Fields>
  void operator()(Fields&... fields) {
    (Read(fields), ...);
  }

  std::string_view bytes;
  uint64_t format_version = 0;

 private:
  std::string_view TakeBytes(size_t byte_count) {
    if (byte_count > bytes.size()) throw std::runtime_error("rostrum: truncated ADIOS2 metadata");
    const std::string_view taken = bytes.substr(0, byte_count);
    bytes.remove_prefix(byte_count);
    return taken;
  }
  uint64_t TakeNumber() {
    uint64_t number = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(TakeBytes(1).front());
      number |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
    return number;
  }

  template <typename T>
  void Read(T& value) {
    if constexpr (std::is_class_v<T>) {
      VisitFields(value, *this);
    } else {
      value = static_cast<T>(TakeNumber());
    }
  }
  void Read(std::string& text) { text = TakeBytes(TakeNumber()); }
  template <typename T>
  void Read(std::vector<T>& elements) {
    for (uint64_t count = TakeNumber(); count > 0; --count) Read(elements.emplace_back());
  }
  template <typename T>
  void Read(std::map<std::string, T>& entries) {
    for (uint64_t count = TakeNumber(); count > 0; --count) {
      Read(entries[std::string(TakeBytes(TakeNumber()))]);
    }
  }
};

}  // namespace

std::string EncodeMetadata(const RankMetadata& metadata) {
  Encoder encoder;
  encoder(kFormatVersion, metadata);
  return std::move(encoder.bytes);
}

std::vector<RankMetadata> DecodeMetadata(std::string_view bytes) {
  std::vector<RankMetadata> ranks;
  for (Decoder decoder{bytes}; !decoder.bytes.empty();) {
    decoder(decoder.format_version);
    if (decoder.format_version == 0 || decoder.format_version > kFormatVersion) {
      throw std::runtime_error("rostrum: the step's ADIOS2 metadata has format " +
                               std::to_string(decoder.format_version) +
                               "; this engine reads formats 1 to " +
                               std::to_string(kFormatVersion));
    }
    decoder(ranks.emplace_back());
  }
  return ranks;
}

rostrum_status ReadMetadata(rostrum_step* step, double timeout, std::string& bytes) {
  const rostrum_array_read read{kMetadataArray};
  rostrum_object* result = nullptr;
  const rostrum_status status = rostrum_read_step(step, &read, 1, timeout, &result);
  if (status != ROSTRUM_OK) return status;
  const std::unique_ptr<rostrum_object, void (*)(rostrum_object*)> object(result,
                                                                          rostrum_free_object);
  const rostrum_array& array = object->payload.arrays[0];
  bytes.assign(static_cast<const char*>(array.data), array.shape[0]);
  return status;
}

}  // namespace rostrum::adios2_engine
