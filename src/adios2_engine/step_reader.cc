#include "adios2_engine/step_reader.h"

#include <algorithm>
#include <utility>

#include "adios2_engine/element_types.h"
#include "adios2_engine/packed_blocks.h"

namespace rostrum::adios2_engine {
namespace {

using adios2::Dims;
using adios2::ShapeID;
using adios2::core::VariableBase;

// BeginStep and Close begin with an exchange of these, so ranks in different calls notice that.
enum ReaderCall : char { kBeginsStep, kClosesAfterStep, kAbandonsStep };

const StreamConnection& RequireStreamingMode(const StreamConnection& connection,
                                             adios2::Mode mode) {
  if (mode == adios2::Mode::Read) return connection;
  connection.ThrowError(
      "the engine does not support Mode::ReadRandomAccess, because steps retire once they are "
      "read; use Mode::Read with BeginStep, or a file engine");
}

// Only a reader gives variables a step count.
void RemoveReaderVariables(adios2::core::IO& io, const adios2::core::Engine* reader) {
  std::vector<std::string> names;
  for (const auto& [name, variable] : io.GetVariables()) {
    if (variable->reader == reader && variable->available_step_count != 0) names.push_back(name);
  }
  for (const std::string& name : names) io.RemoveVariable(name);
}

}  // namespace

StepReader::StepReader(adios2::core::Engine& engine, const std::string& file_name,
                       adios2::Mode mode, EngineType type)
    : engine_(engine),
      type_(type),
      connection_(*engine.io, file_name, GetCommunicator(engine)),
      cursor_(RequireStreamingMode(connection_, mode)) {
  RemoveReaderVariables(*engine.io, nullptr);
}

adios2::StepStatus StepReader::BeginStep(float timeout) {
  if (has_failed_) connection_.ThrowError("an earlier call has failed; open the stream again");
  if (engine_.is_in_step && !has_failed_read_) {
    connection_.ThrowError("BeginStep was called again before EndStep");
  }
  has_failed_ = true;
  const size_t absent_rank =
      AllGatherBytes(connection_.communicator(), has_failed_read_ ? kAbandonsStep : kBeginsStep)
          .find_first_not_of(kBeginsStep);
  if (absent_rank != std::string::npos) {
    connection_.ThrowError("on rank " + std::to_string(absent_rank) +
                           ", a Get has failed or Close was called; open the stream again");
  }
  const adios2::StepStatus status = cursor_.Advance(timeout);
  if (status == adios2::StepStatus::OK) {
    if (type_ != EngineType::kSscOrDataMan) RemoveReaderVariables(*engine_.io, &engine_);
    index_ = BuildStepIndex(DecodeMetadata(cursor_.metadata()), connection_.is_column_major());
    connection_.RunOnAllRanks([&] {
      DefineVariables();
      DefineAttributes();
    });
    engine_.is_in_step = true;
  }
  has_failed_ = false;
  return status;
}

// With SSC and DataMan, a variable and its selection outlast the step.
void StepReader::DefineVariables() {
  adios2::core::IO& io = *engine_.io;
  for (const auto& [name, indexed] : index_.variables) {
    const bool is_local = indexed.kind == ShapeID::LocalArray;
    const bool is_value = indexed.kind == ShapeID::GlobalValue;
    const ShapeID kind = is_local || is_value ? indexed.kind : ShapeID::GlobalArray;
    const auto entry = io.GetVariables().find(name);
    VariableBase* variable = nullptr;
    if (entry != io.GetVariables().end() && entry->second->reader == &engine_) {
      variable = entry->second.get();
      if (variable->type != indexed.type || variable->kind != kind) {
        io.RemoveVariable(name);
        variable = nullptr;
      }
    }
    if (variable == nullptr) {
      // DefineVariable would refuse the array of strings that local values form.
      variable = VisitType(indexed.type, [&, &name = name](auto type) -> VariableBase* {
        return &io.DefineVariable<decltype(type)>(name, {}, {}, {}, false);
      });
      variable->reader = &engine_;
      variable->available_step_count = 1;
      variable->kind = kind;
      variable->is_single_value = is_value;
    }
    if (is_value) continue;
    const bool has_selection = !is_local && variable->count != variable->shape;
    variable->shape = indexed.reader_shape;
    if (has_selection) continue;
    variable->start = Dims(variable->shape.size());
    variable->count = is_local ? indexed.blocks.front().reader_count : variable->shape;
  }
}

void StepReader::DefineAttributes() {
  adios2::core::IO& io = *engine_.io;
  // An attribute outlasts its step, unless a new writer has replaced that.
  for (auto entry = attribute_steps_.begin(); entry != attribute_steps_.end();) {
    const bool is_replaced =
        entry->second >= GetCurrentStep() && index_.attributes.count(entry->first) == 0;
    if (is_replaced) io.RemoveAttribute(entry->first);
    entry->second = std::min(entry->second, GetCurrentStep());
    entry = is_replaced ? attribute_steps_.erase(entry) : std::next(entry);
  }
  for (const auto& entry : index_.attributes) {
    const std::string& name = entry.first;
    attribute_steps_.emplace(name, GetCurrentStep());
    const AttributeRecord& record = entry.second;
    const auto defined = io.GetAttributes().find(name);
    if (defined != io.GetAttributes().end() &&
        (defined->second->type != record.type || !defined->second->is_modifiable ||
         defined->second->is_single_value != record.is_single_value)) {
      io.RemoveAttribute(name);
    }
    VisitType(record.type, [&](auto type) {
      using T = decltype(type);
      std::vector<T> elements;
      for (const std::string& bytes : record.elements) elements.push_back(DecodeElement<T>(bytes));
      if (record.is_single_value) {
        io.DefineAttribute<T>(name, elements.at(0), "", "/", true);
      } else {
        io.DefineAttribute<T>(name, elements.data(), elements.size(), "", "/", true);
      }
    });
  }
}

IndexedVariable& StepReader::FindVariable(const VariableBase& variable) {
  const auto entry = index_.variables.find(variable.name);
  if (entry != index_.variables.end() && entry->second.type == variable.type) return entry->second;
  connection_.ThrowError("step " + std::to_string(GetCurrentStep()) + " has no variable \"" +
                         variable.name + "\" of type " + adios2::ToString(variable.type));
}

void StepReader::Get(const VariableBase& variable, void* data, const ReadSelection& selection,
                     bool is_deferred) {
  if (!engine_.is_in_step) connection_.ThrowError("Get must be between BeginStep and EndStep");
  if (selection.first_step != 0 || selection.step_count != 1) {
    connection_.ThrowError("variable \"" + variable.name +
                           "\" has a step selection, but only the current step is readable");
  }
  const IndexedVariable& indexed = FindVariable(variable);
  if (indexed.kind == ShapeID::GlobalValue || indexed.kind == ShapeID::LocalValue) {
    GetValues(variable.name, indexed, data, selection);
  } else {
    AddReads(variable, indexed, data, selection);
  }
  if (!is_deferred) PerformGets();
}

// A local value has its writer's rank as its index and its block id.
void StepReader::GetValues(const std::string& name, const IndexedVariable& variable, void* data,
                           const ReadSelection& selection) const {
  Dims start{static_cast<size_t>(variable.blocks.front().writer_rank)};
  Dims count{1};
  if (variable.kind == ShapeID::LocalValue) {
    start = selection.count.empty() ? Dims{selection.block_id.value_or(0)} : selection.start;
    count = selection.count.empty() && !selection.block_id ? variable.shape : selection.count;
    if (count.empty()) count = {1};
    if (!IsBoxWithin(start, count, variable.shape)) {
      connection_.ThrowError("start " + FormatDimensions(start) + " and count " +
                             FormatDimensions(count) + " exceed the values of \"" + name + "\"");
    }
  }
  VisitType(variable.type, [&](auto type) {
    using T = decltype(type);
    T* values = reinterpret_cast<T*>(MemoryBox::Select(data, sizeof(T), count,
                                                       ConvertMemoryStart(selection, start),
                                                       selection.memory_count)
                                         .data);
    for (const IndexedBlock& block : variable.blocks) {
      const size_t index = block.writer_rank - start.front();
      if (index >= count.front()) continue;
      // adios2_reorganize passes zeroed memory as a string, which survives a copy but not a move.
      const T value = DecodeElement<T>(block.value);
      values[index] = value;
    }
  });
}

// For SSC and DataMan, the memory start is the buffer's position in the global array. For the other
// engines, it is the box's position in the buffer.
Dims StepReader::ConvertMemoryStart(const ReadSelection& selection, const Dims& start) const {
  Dims offsets = selection.memory_start;
  if (type_ != EngineType::kSscOrDataMan || offsets.size() != start.size()) return offsets;
  for (size_t axis = 0; axis < start.size(); ++axis) {
    if (offsets[axis] > start[axis]) {
      connection_.ThrowError("memory start " + FormatDimensions(selection.memory_start) +
                             " exceeds start " + FormatDimensions(start));
    }
    offsets[axis] = start[axis] - offsets[axis];
  }
  return offsets;
}

bool StepReader::MayBlocksOverlap(const std::string& name) const {
  rostrum_object* description = nullptr;
  const rostrum_status status =
      rostrum_list_step_arrays(cursor_.step(), name.c_str(), connection_.timeout(), &description);
  rostrum_free_object(description);
  return status != ROSTRUM_OK;
}

// Elements that no block covers stay unchanged, as with BP5. Later blocks replace earlier ones.
void StepReader::AddReads(const VariableBase& target, const IndexedVariable& variable, void* data,
                          const ReadSelection& selection) {
  const bool selects_block =
      variable.kind == ShapeID::LocalArray || (selection.block_id && selection.count.empty());
  const size_t block_id = selects_block ? selection.block_id.value_or(0) : 0;
  if (block_id >= variable.blocks.size()) {
    connection_.ThrowError("the block id is " + std::to_string(block_id) + ", but variable \"" +
                           target.name + "\" has " + std::to_string(variable.blocks.size()) +
                           " blocks");
  }
  const bool is_column_major = connection_.is_column_major();
  const Dims& shape = selects_block ? variable.blocks[block_id].count : variable.shape;
  const Dims origin(shape.size());
  const Dims count =
      selection.count.empty() ? shape : ConvertOrder(selection.count, is_column_major);
  const Dims start =
      selection.start.empty() ? origin : ConvertOrder(selection.start, is_column_major);
  if (std::count(count.begin(), count.end(), 0) > 0) return;
  if (!IsBoxWithin(start, count, shape)) {
    connection_.ThrowError("start " + FormatDimensions(selection.start) + " and count " +
                           FormatDimensions(selection.count) + " exceed the shape " +
                           FormatDimensions(ConvertOrder(shape, is_column_major)) +
                           " of variable \"" + target.name + "\"");
  }
  const bool selects_global_block = selects_block && variable.kind == ShapeID::GlobalArray;
  const Dims memory_start =
      ConvertMemoryStart(selection, selects_global_block ? variable.blocks[block_id].reader_start
                                                         : ConvertOrder(start, is_column_major));
  const MemoryBox memory = MemoryBox::Select(data, target.element_size, count,
                                             ConvertOrder(memory_start, is_column_major),
                                             ConvertOrder(selection.memory_count, is_column_major));
  const std::string dtype = GetDtype(variable.type);
  const bool may_overlap = !selects_block && MayBlocksOverlap(target.name);
  const size_t first_read = reads_.size();
  const size_t end_index = selects_block ? block_id + 1 : variable.blocks.size();
  Dims part_start(shape.size());
  Dims part_count(shape.size());
  std::vector<rostrum_range> ranges(shape.size());
  for (size_t index = block_id; index < end_index; ++index) {
    const IndexedBlock& block = variable.blocks[index];
    const Dims& block_start = selects_block ? origin : block.start;
    size_t axis = 0;
    for (; axis < shape.size(); ++axis) {
      const size_t first = std::max(start[axis], block_start[axis]);
      const size_t end = std::min(start[axis] + count[axis], block_start[axis] + block.count[axis]);
      if (first >= end) break;
      part_start[axis] = first - start[axis];
      part_count[axis] = end - first;
      ranges[axis] = {static_cast<int64_t>(first - block_start[axis]),
                      static_cast<int64_t>(end - first), 1};
    }
    if (axis < shape.size()) continue;
    if (part_count == count) reads_.resize(first_read);  // It hides all earlier blocks.
    reads_.push_back({target.name, dtype, &block, ranges, memory.SelectPart(part_start, part_count),
                      may_overlap && reads_.size() > first_read});
  }
}

void StepReader::PerformGets() {
  const std::vector<BlockRead> reads = std::exchange(reads_, {});
  const auto check_status = [&](rostrum_status status) {
    // Nothing retains a step for a reader without a group, which may continue with the next one.
    has_failed_read_ |= status != ROSTRUM_OK && (status != ROSTRUM_RETIRED || cursor_.has_group());
    connection_.CheckStatus(status);
  };
  PackedBlockReader packed_reader;
  std::vector<PackedBlockReader::Source> sources;
  for (const BlockRead& read : reads) {
    const IndexedBlock& block = *read.block;
    if (!block.is_packed) continue;
    sources.push_back(packed_reader.AddBox(block.writer_rank, block.packed_offset,
                                           read.destination.element_size, block.count,
                                           read.ranges));
  }
  check_status(packed_reader.ReadBoxes(cursor_.step(), connection_.timeout()));

  std::vector<rostrum_array> destinations;
  destinations.reserve(reads.size());
  std::vector<rostrum_array_read> batch;
  const auto read_batch = [&] {
    if (batch.empty()) return;
    check_status(rostrum_read_step(cursor_.step(), batch.data(), batch.size(),
                                   connection_.timeout(), nullptr));
    batch.clear();
  };
  auto source = sources.begin();
  for (const BlockRead& read : reads) {
    if (read.follows_earlier_reads || read.block->is_packed) read_batch();
    if (read.block->is_packed) {
      check_status(packed_reader.CopyBox(*source++, read.destination, read.dtype.c_str()));
      continue;
    }
    destinations.push_back(read.destination.Describe(nullptr, read.dtype.c_str()));
    batch.push_back({read.variable.c_str(), read.ranges.data(), read.ranges.size(),
                     &destinations.back(), nullptr, 0, &read.block->array_index});
  }
  read_batch();
}

// Programs compute after EndStep, so the step is acknowledged only at the next BeginStep or at
// Close.
void StepReader::EndStep() {
  if (!engine_.is_in_step) connection_.ThrowError("EndStep was called without BeginStep");
  engine_.is_in_step = false;
  PerformGets();
}

void StepReader::Close() {
  // With SSC and DataMan, the variables outlast the engine, until the IO opens another reader.
  if (type_ != EngineType::kSscOrDataMan) RemoveReaderVariables(*engine_.io, &engine_);
  for (const auto& [name, variable] : engine_.io->GetVariables()) {
    if (variable->reader == &engine_) variable->reader = nullptr;
  }
  if (std::exchange(has_failed_, true)) return;
  // If any rank has abandoned the step, the next reader receives it again.
  const std::string calls =
      AllGatherBytes(connection_.communicator(),
                     has_failed_read_ || engine_.is_in_step ? kAbandonsStep : kClosesAfterStep);
  if (calls.find_first_not_of(kClosesAfterStep) == std::string::npos) cursor_.AcknowledgeStep();
  if (engine_.is_in_step && !has_failed_read_) EndStep();
}

}  // namespace rostrum::adios2_engine
