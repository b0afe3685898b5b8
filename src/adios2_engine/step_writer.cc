#include "adios2_engine/step_writer.h"

#include <algorithm>
#include <array>
#include <deque>
#include <limits>

#include "adios2_engine/element_types.h"

namespace rostrum::adios2_engine {
namespace {

using adios2::core::VariableBase;

// BP5 copies smaller deferred blocks at once, so programs that reuse their memory too early work.
constexpr size_t kMinBorrowedBytes = 4 << 20;

// EndStep and Close begin with an exchange of these, so ranks in different calls notice that.
enum WriterCall : char { kEndsStep, kClosesInStep, kClosesBetweenSteps, kClosesWithAttributes };

// Ignores NaN. The independent lanes let the compiler use vector instructions.
template <typename T>
void ComputeMinMax(const MemoryBox& memory, BlockRecord& block) {
  constexpr size_t kLaneCount = 32;
  std::array<T, kLaneCount> minima;
  std::array<T, kLaneCount> maxima;
  minima.fill(std::numeric_limits<T>::max());
  maxima.fill(std::numeric_limits<T>::lowest());
  memory.VisitRows([&](const char* row, size_t length) {
    const auto* elements = reinterpret_cast<const T*>(row);
    for (size_t first = 0; first < length; first += kLaneCount) {
      const size_t lane_count = std::min(kLaneCount, length - first);
      for (size_t lane = 0; lane < lane_count; ++lane) {
        const T element = elements[first + lane];
        minima[lane] = element < minima[lane] ? element : minima[lane];
        maxima[lane] = element > maxima[lane] ? element : maxima[lane];
      }
    }
  });
  block.min = EncodeElement(*std::min_element(minima.begin(), minima.end()));
  block.max = EncodeElement(*std::max_element(maxima.begin(), maxima.end()));
}

AttributeRecord DescribeAttribute(const adios2::core::AttributeBase& base) {
  AttributeRecord record{base.type, base.is_single_value};
  VisitType(base.type, [&](auto type) {
    const auto& attribute = static_cast<const adios2::core::Attribute<decltype(type)>&>(base);
    if (base.is_single_value) {
      record.elements.push_back(EncodeElement(attribute.value));
    } else {
      for (const auto& element : attribute.elements)
        record.elements.push_back(EncodeElement(element));
    }
  });
  return record;
}

}  // namespace

StepWriter::StepWriter(adios2::core::Engine& engine, const std::string& file_name,
                       adios2::Mode mode)
    : engine_(engine),
      connection_(*engine.io, file_name, GetCommunicator(engine)),
      has_statistics_(connection_.parameters().GetInteger("StatsLevel") != 0),
      is_asynchronous_(connection_.parameters().GetFlag("AsyncWrite").value_or(false)) {
  if (mode != adios2::Mode::Write && mode != adios2::Mode::Append) {
    connection_.ThrowError("the mode must be Write, Append or Read");
  }
  run_ = DecodeElement<WriterRun>(connection_.RunOnRoot(
      [&] { return EncodeElement(BeginWriterRun(connection_, mode == adios2::Mode::Append)); }));
  step_ = next_step_ = run_.first_step;
}

adios2::StepStatus StepWriter::BeginStep(float /*timeout*/) {
  if (has_failed_) connection_.ThrowError("an earlier step has failed; open the stream again");
  if (engine_.is_in_step) connection_.ThrowError("BeginStep was called again before EndStep");
  engine_.is_in_step = true;
  step_ = next_step_;
  return adios2::StepStatus::OK;
}

VariableRecord& StepWriter::AddBlock(const VariableBase& variable) {
  if (!engine_.is_in_step) BeginStep(0);
  VariableRecord& record = metadata_.variables[variable.name];
  if (!record.blocks.empty() && (record.type != variable.type || record.kind != variable.kind)) {
    connection_.ThrowError("variable \"" + variable.name + "\" was redefined within a step");
  }
  record.type = variable.type;
  record.kind = variable.kind;
  if (record.IsValue()) {
    record.blocks.resize(1);  // A rank has one value, and its last put counts.
    return record;
  }
  record.shape = ConvertOrder(variable.shape, connection_.is_column_major());
  BlockRecord& block = record.blocks.emplace_back();
  block.count = ConvertOrder(variable.count, connection_.is_column_major());
  if (variable.kind == adios2::ShapeID::GlobalArray) {
    block.start = ConvertOrder(variable.start, connection_.is_column_major());
  }
  return record;
}

void StepWriter::Put(VariableBase& variable, const void* data, bool is_deferred) {
  if (variable.is_single_value) {
    AddBlock(variable).blocks.back().value = VisitType(variable.type, [&](auto type) {
      return EncodeElement(*static_cast<const decltype(type)*>(data));
    });
    return;
  }
  if (variable.type == adios2::DataType::String || variable.count.empty()) {
    connection_.ThrowError("array \"" + variable.name + "\" consists of strings, or has no count");
  }
  const bool is_column_major = connection_.is_column_major();
  const MemoryBox memory =
      MemoryBox::Select(data, variable.element_size, ConvertOrder(variable.count, is_column_major),
                        ConvertOrder(variable.memory_start, is_column_major),
                        ConvertOrder(variable.memory_count, is_column_major));
  const size_t index = AddBlock(variable).blocks.size() - 1;
  blocks_.push_back({variable.name, index, memory, true});
  if (!is_deferred || memory.CountBytes() < kMinBorrowedBytes) CopyBlock(blocks_.back());
}

size_t StepWriter::PrepareSpan(VariableBase& variable) {
  return VisitType(variable.type, [&](auto type) {
    auto& spans = static_cast<adios2::core::Variable<decltype(type)>&>(variable).spans;
    // ADIOS2 would reuse an earlier step's span with the same key, and keep its size.
    if (variables_with_spans_.insert(variable.name).second) spans.clear();
    return spans.size();
  });
}

void StepWriter::PutSpan(VariableBase& variable, void* span, const void* fill_value) {
  if (variable.is_single_value || variable.count.empty()) {
    connection_.ThrowError("a span needs an array with a count, unlike \"" + variable.name + "\"");
  }
  const VariableRecord& record = AddBlock(variable);
  const MemoryBox memory = AllocateBuffer(variable.element_size, record.blocks.back().count);
  blocks_.push_back({variable.name, record.blocks.size() - 1, memory});
  VisitType(variable.type, [&](auto type) {
    using T = decltype(type);
    auto& layout = *static_cast<adios2::core::SpanLayout<T>*>(span);
    layout.buffer_index = static_cast<int>(used_buffer_count_ - 1);
    layout.byte_offset = 0;
    if (fill_value == nullptr) return;
    std::fill_n(reinterpret_cast<T*>(memory.data), memory.CountBytes() / sizeof(T),
                *static_cast<const T*>(fill_value));
  });
}

MemoryBox StepWriter::AllocateBuffer(size_t element_size, const adios2::Dims& count) {
  MemoryBox memory = MemoryBox::Select(nullptr, element_size, count, {}, {});
  if (used_buffer_count_ == buffers_.size()) buffers_.emplace_back();
  std::vector<char>& buffer = buffers_[used_buffer_count_++];
  const size_t byte_count = memory.CountBytes();
  if (byte_count > buffer.size() || byte_count < buffer.size() / 2) {
    buffer = std::vector<char>(byte_count + byte_count / 16);
  }
  memory.data = buffer.data();
  return memory;
}

void StepWriter::CopyBlock(PendingBlock& block) {
  const MemoryBox copy = AllocateBuffer(block.memory.element_size, block.memory.count);
  char* destination = copy.data;
  block.memory.VisitRows([&](const char* row, size_t length) {
    destination = std::copy_n(row, length * copy.element_size, destination);
  });
  block.memory = copy;
  block.is_borrowed = false;
}

void StepWriter::PerformPuts() {
  for (PendingBlock& block : blocks_) {
    if (block.is_borrowed) CopyBlock(block);
  }
}

// Every step has all attributes, because a reader may start at any step.
void StepWriter::CollectAttributes() {
  RankMetadata own;
  for (const auto& [name, attribute] : engine_.io->GetAttributes()) {
    own.attributes[name] = DescribeAttribute(*attribute);
  }
  const std::string encoding = connection_.RunOnRoot([&] { return EncodeMetadata(own); });
  if (connection_.communicator().Rank() != 0) {
    const std::vector<RankMetadata> root = DecodeMetadata(encoding);
    for (const auto& [name, record] : root.front().attributes) {
      const auto entry = own.attributes.find(name);
      if (entry != own.attributes.end() && entry->second == record) own.attributes.erase(entry);
    }
  }
  metadata_.attributes = std::move(own.attributes);
}

void StepWriter::PutVersion() {
#ifdef ADIOS2_HAVE_DERIVED_VARIABLE
  if (!engine_.io->GetDerivedVariables().empty()) {
    connection_.ThrowError("the engine does not support derived variables");
  }
#endif
  struct Geometry {
    std::string dtype;
    adios2::Dims start;
    adios2::Dims global_shape;
  };
  std::deque<Geometry> geometries;
  std::vector<rostrum_array> arrays;
  std::vector<rostrum_block> blocks;
  for (const PendingBlock& pending : blocks_) {
    VariableRecord& variable = metadata_.variables.at(pending.variable);
    BlockRecord& record = variable.blocks[pending.index];
    if (has_statistics_ && adios2::TypeHasMinMax(variable.type)) {
      VisitType(variable.type, [&](auto type) {
        using T = decltype(type);
        if constexpr (std::is_arithmetic_v<T>) ComputeMinMax<T>(pending.memory, record);
      });
    }
    // ADIOS2 accepts blocks that exceed the shape. Blocks without a start have a shape of their
    // own.
    Geometry& geometry = geometries.emplace_back(
        Geometry{GetDtype(variable.type), adios2::Dims(record.count.size()), record.count});
    for (size_t axis = 0; axis < record.start.size() && pending.memory.CountBytes() > 0; ++axis) {
      geometry.start[axis] = record.start[axis];
    }
    for (size_t axis = 0; axis < record.start.size(); ++axis) {
      geometry.global_shape[axis] =
          std::max(variable.shape.at(axis), geometry.start[axis] + record.count[axis]);
    }
    arrays.push_back(pending.memory.Describe(pending.variable.c_str(), geometry.dtype.c_str()));
    blocks.push_back({geometry.start.data(), geometry.global_shape.data()});
  }
  metadata_.is_column_major = connection_.is_column_major();
  const std::string encoding = EncodeMetadata(metadata_);
  const MemoryBox encoding_memory =
      MemoryBox::Select(encoding.data(), 1, {encoding.size()}, {}, {});
  arrays.push_back(encoding_memory.Describe(kMetadataArray, "|u1"));
  blocks.emplace_back();

  const rostrum_payload payload{ROSTRUM_NAMED_ARRAYS, nullptr, 0, arrays.data(), arrays.size()};
  rostrum_put_options options = ROSTRUM_PUT_OPTIONS_INIT;
  options.step = next_step_;
  options.run = run_.id;
  options.blocks = blocks.data();
  rostrum_client* client = connection_.client();
  const std::string name =
      connection_.stream() + "/" + std::to_string(connection_.communicator().Rank());
  if (!is_asynchronous_) {
    connection_.CheckStatus(
        rostrum_put(client, name.c_str(), &payload, &options, connection_.timeout(), nullptr));
    return;
  }
  // One step is in flight, and no step follows a failed one.
  connection_.CheckStatus(rostrum_flush_puts(client, ROSTRUM_NO_TIMEOUT));
  rostrum_future* future = nullptr;
  connection_.CheckStatus(
      rostrum_put_async(client, name.c_str(), &payload, &options, connection_.timeout(), &future));
  rostrum_free_future(future);
}

// No rank returns before all have put, so none can fill the space with incomplete steps.
void StepWriter::PutStep() {
  engine_.is_in_step = false;
  has_failed_ = true;
  CollectAttributes();
  connection_.RunOnAllRanks([&] { PutVersion(); });
  has_failed_ = false;
  ++next_step_;
  metadata_ = {};
  blocks_.clear();
  variables_with_spans_.clear();
  buffers_.resize(used_buffer_count_);
  used_buffer_count_ = 0;
}

void StepWriter::CheckAllRanksJoinStep(const std::string& calls) {
  const size_t idle_rank = calls.find_first_of({kClosesBetweenSteps, kClosesWithAttributes});
  // As with BP5, Close contributes to a first step. To a later one, the rank would add no data,
  // although it may only have left its loop early.
  if (next_step_ == 0 || idle_rank == std::string::npos ||
      calls.find(kEndsStep) == std::string::npos) {
    return;
  }
  engine_.is_in_step = false;
  has_failed_ = true;
  connection_.ThrowError("rank " + std::to_string(idle_rank) + " has called Close instead of step " +
                         std::to_string(next_step_));
}

void StepWriter::EndStep() {
  if (!engine_.is_in_step) connection_.ThrowError("EndStep was called without BeginStep");
  CheckAllRanksJoinStep(AllGatherBytes(connection_.communicator(), kEndsStep));
  PutStep();
}

void StepWriter::Close() {
  // The stream stays open, so that no reader takes the failure for its end.
  if (has_failed_) return;
  while (true) {
    WriterCall call = kClosesBetweenSteps;
    if (next_step_ == 0 && !engine_.io->GetAttributes().empty()) call = kClosesWithAttributes;
    if (engine_.is_in_step) call = kClosesInStep;
    const std::string calls = AllGatherBytes(connection_.communicator(), call);
    if (calls.find_first_not_of(kClosesBetweenSteps) == std::string::npos) break;
    CheckAllRanksJoinStep(calls);
    PutStep();
  }
  has_failed_ = true;
  connection_.RunOnAllRanks([&] {
    connection_.CheckStatus(rostrum_flush_puts(connection_.client(), ROSTRUM_NO_TIMEOUT));
  });
  connection_.RunOnRoot([&] {
    EndWriterRun(connection_, run_);
    return std::string();
  });
}

}  // namespace rostrum::adios2_engine
