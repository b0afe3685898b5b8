// The binary interface of libadios2_core 2.11 and 2.12, as far as the engine uses it. ADIOS2 2.12
// installs no headers for it (journal/adios2-engine.md).
//
// Functions have the names of the library's symbols. Data members are given by their position, and
// `unused` ones stand for the rest. VerifyAbi compares both with the loaded library.
#pragma once

#include <adios2/common/ADIOSConfig.h>
#include <adios2/common/ADIOSTypes.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

static_assert(ADIOS2_VERSION / 100 == 211 || ADIOS2_VERSION / 100 == 212);

#define ROSTRUM_ADIOS2_HAS_SELECTION (ADIOS2_VERSION >= 21200)

namespace rostrum::adios2_engine {

template <size_t WordCount>
using UnusedWords = std::array<uint64_t, WordCount>;
using VirtualFunction = void (*)();

// Indexes in the virtual table of core::Engine. Typed functions have slots for each element type.
namespace slot {

constexpr size_t kTypeCount = 15;
constexpr size_t kSpanTypeCount = 14;  // Without strings.

constexpr size_t kBeginStep = 3;
constexpr size_t kCurrentStep = 4;
constexpr size_t kEndStep = 5;
constexpr size_t kPerformPuts = 6;
constexpr size_t kPerformGets = 7;
constexpr size_t kPerformDataWrite = 8;
constexpr size_t kFlush = 9;
constexpr size_t kListBlocks = 11;
constexpr size_t kGetMinMax = 14;
constexpr size_t kPutSpan = 24;
// For each type: a synchronous put, a deferred one, and the key of the next span.
constexpr size_t kPut = kPutSpan + kSpanTypeCount;
// For each type: a synchronous get, a deferred one, and two functions of the inline engine.
constexpr size_t kGet = kPut + 3 * kTypeCount + 2;
// For each type: a synchronous get and a deferred one.
constexpr size_t kGetSelection = kGet + 4 * kTypeCount;
constexpr size_t kClose = kGetSelection + (ROSTRUM_ADIOS2_HAS_SELECTION ? 2 * kTypeCount : 0) + 2;
constexpr size_t kGetSpanData = kClose + 2 + 3 * kTypeCount + 3;
constexpr size_t kCountSteps = kGetSpanData + kSpanTypeCount;
constexpr size_t kSlotCount = kCountSteps + 2;

// In the virtual table of helper::CommImpl.
constexpr size_t kAllGather = 11;

}  // namespace slot
}  // namespace rostrum::adios2_engine

namespace adios2::helper {

// An MPI communicator, or a single process.
class Comm {
 public:
  Comm(Comm&&);  // NOLINT(performance-noexcept-move-constructor)
  ~Comm();       // NOLINT(performance-trivially-destructible)

  int Rank() const;
  int Size() const;
  void Barrier(const std::string& hint) const;
  template <typename T>
  T BroadcastValue(const T& value, int root_rank) const;

  const rostrum::adios2_engine::VirtualFunction* const* implementation;  // A CommImpl.
};

}  // namespace adios2::helper

namespace adios2::core {

using rostrum::adios2_engine::UnusedWords;

class Engine;

class VariableBase {
 public:
  void SetBlockSelection(size_t);
  void SetStepSelection(const Box<size_t>&);
  void SetMemorySelection(const Box<Dims>&);
  void SetConstantDims() noexcept;

  UnusedWords<1> unused_virtual_table;
  std::string name;
  DataType type;
  size_t element_size;
  UnusedWords<1> unused_memory_space;
  ShapeID kind;
  size_t block_id;
  SelectionType selection_type;
  bool is_single_value;
  Dims shape;
  Dims start;
  Dims count;
  Dims memory_start;
  Dims memory_count;
  UnusedWords<5> unused_operations;
  size_t available_step_count;
  size_t first_selected_step;
  size_t selected_step_count;
  UnusedWords<2> unused_indexes;
  Engine* reader;
  UnusedWords<30> unused_file_metadata;
  bool has_constant_dimensions;
  UnusedWords<1> unused_data;
};

template <typename T>
struct SpanLayout {
  UnusedWords<2> unused_positions;
  size_t byte_offset;
  int buffer_index;
  T unused_value;
  UnusedWords<2> unused_engine_and_size;
};

template <typename T>
class Variable : public VariableBase {
 public:
  std::array<T, 3> unused_values;
  UnusedWords<3> unused_blocks;
  std::map<size_t, SpanLayout<T>> spans;
};

class AttributeBase {
 public:
  UnusedWords<1> unused_virtual_table;
  std::string name;
  DataType type;
  size_t element_count;
  bool is_single_value;
  bool is_modifiable;
};

template <typename T>
class Attribute : public AttributeBase {
 public:
  std::vector<T> elements;
  T value;
};

class IO {
 public:
  using EngineFactory =
      std::function<std::shared_ptr<Engine>(IO&, const std::string&, Mode, helper::Comm)>;
  struct EngineFactoryEntry {
    EngineFactory create_reader;
    EngineFactory create_writer;
    std::function<std::shared_ptr<Engine>(IO&, const std::string&, Mode, helper::Comm, const char*,
                                          size_t)>
        create_reader_from_metadata;
  };
  using VariableMap = std::unordered_map<std::string, std::unique_ptr<VariableBase>>;

  static void RegisterEngine(const std::string& type, EngineFactoryEntry);

  Params& GetParameters() noexcept;
  const VariableMap& GetVariables() const noexcept;
  const VariableMap& GetDerivedVariables() const noexcept;
  const std::map<std::string, std::unique_ptr<AttributeBase>>& GetAttributes() const noexcept;
  template <typename T>
  Variable<T>& DefineVariable(const std::string& name, const Dims& shape, const Dims& start,
                              const Dims& count, bool is_constant);
  template <typename T>
  Attribute<T>& DefineAttribute(const std::string& name, const T& value,
                                const std::string& variable, std::string separator,
                                bool is_modifiable);
  template <typename T>
  Attribute<T>& DefineAttribute(const std::string& name, const T* elements, size_t element_count,
                                const std::string& variable, std::string separator,
                                bool is_modifiable);
  bool RemoveVariable(const std::string& name) noexcept;
  bool RemoveAttribute(const std::string& name) noexcept;

  UnusedWords<11> unused_names;
  ArrayOrdering array_order;
  Params parameters;
};

class Engine {
 public:
  Engine(std::string type, IO&, const std::string& name, Mode, helper::Comm);
  Engine(const Engine&) = delete;
  ~Engine();

  bool BetweenStepPairs() const;

  const rostrum::adios2_engine::VirtualFunction* virtual_table;
  UnusedWords<4> unused_type;
  IO* io;
  UnusedWords<5> unused_name_and_mode;
  UnusedWords<1> communicator_storage;
  UnusedWords<ROSTRUM_ADIOS2_HAS_SELECTION ? 3 : 4> unused_options;
  bool is_open;
  std::array<bool, 3> unused_flags;
  bool is_in_step;
  UnusedWords<32> unused_rest;  // With room to spare.
};

}  // namespace adios2::core

namespace rostrum::adios2_engine {

// The virtual table of a class that derives from core::Engine. The slots that it does not override
// keep the library's functions, which report that the engine does not support them.
class VirtualTable {
 public:
  VirtualTable();

  // Overrides `count` slots, `stride` apart. The first parameter of `function` is the engine.
  template <typename Function>
  void Override(size_t index, Function* function, size_t count = 1, size_t stride = 1) {
    for (; count > 0; --count, index += stride) {
      entries_.at(kHeaderSize + index) = reinterpret_cast<VirtualFunction>(function);
    }
  }
  const VirtualFunction* GetSlots() const { return &entries_[kHeaderSize]; }

 private:
  static constexpr size_t kHeaderSize = 2;  // The offset to the top, and the type information.

  std::array<VirtualFunction, kHeaderSize + slot::kSlotCount> entries_{};
};

// Throws std::runtime_error if the loaded library has other layouts than this file.
void VerifyAbi(adios2::core::Engine& engine, adios2::core::IO& io);

// Collective. Returns the `value` of each rank.
std::string AllGatherBytes(const adios2::helper::Comm& communicator, char value);

inline const adios2::helper::Comm& GetCommunicator(const adios2::core::Engine& engine) {
  return reinterpret_cast<const adios2::helper::Comm&>(engine.communicator_storage);
}

}  // namespace rostrum::adios2_engine
