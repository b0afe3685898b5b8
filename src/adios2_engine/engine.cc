// Registers the engine with ADIOS2, and forwards its virtual functions to a StepWriter or
// StepReader.
#include <optional>
#include <sstream>

#include "adios2_engine/abi.h"
#include "adios2_engine/engine_type.h"
#include "adios2_engine/step_reader.h"
#include "adios2_engine/step_writer.h"

#if ROSTRUM_ADIOS2_HAS_SELECTION
#include <adios2/common/Selection.h>
#endif

namespace rostrum::adios2_engine {
namespace {

using adios2::core::Engine;
using adios2::core::IO;
using adios2::core::VariableBase;

template <typename Handler>
struct HandlerEngine : Engine {
  HandlerEngine(IO& owner, const std::string& name, adios2::Mode mode,
                adios2::helper::Comm communicator, const VirtualTable& table, EngineType type)
      : Engine("Rostrum", owner, name, mode, std::move(communicator)) {
    VerifyAbi(*this, owner);
    handler.emplace(*this, name, mode, type);
    virtual_table = table.GetSlots();
    is_open = true;
  }

  Handler& GetHandler() {
    if (!handler) throw std::logic_error("rostrum: the engine is closed");
    return *handler;
  }

  std::optional<Handler> handler;
};

using WriterEngine = HandlerEngine<StepWriter>;
using ReaderEngine = HandlerEngine<StepReader>;

template <typename Handler>
VirtualTable CreateCommonTable() {
  using Self = HandlerEngine<Handler>;
  VirtualTable table;
  table.Override(
      slot::kBeginStep, +[](Self& engine, adios2::StepMode, float timeout) {
        return engine.GetHandler().BeginStep(timeout);
      });
  table.Override(
      slot::kCurrentStep, +[](Self& engine) { return engine.GetHandler().GetCurrentStep(); });
  table.Override(
      slot::kCountSteps, +[](Self& engine) { return engine.GetHandler().CountSteps(); });
  table.Override(
      slot::kEndStep, +[](Self& engine) { engine.GetHandler().EndStep(); });
  table.Override(
      slot::kClose, +[](Self& engine, int /*transport_index*/) {
        engine.GetHandler().Close();
        engine.handler.reset();
      });
  return table;
}

template <bool IsDeferred>
void PutVariable(WriterEngine& engine, VariableBase& variable, const void* data) {
  engine.GetHandler().Put(variable, data, IsDeferred);
}

size_t PrepareSpan(WriterEngine& engine, VariableBase& variable) {
  return engine.GetHandler().PrepareSpan(variable);
}

void PutSpan(WriterEngine& engine, VariableBase& variable, void* span, bool initializes,
             const void* fill_value) {
  engine.GetHandler().PutSpan(variable, span, initializes ? fill_value : nullptr);
}

void* GetSpanData(WriterEngine& engine, int buffer_index, size_t byte_offset, size_t /*unused*/) {
  return engine.GetHandler().GetSpanData(buffer_index) + byte_offset;
}

void PerformPuts(WriterEngine& engine) { engine.GetHandler().PerformPuts(); }

VirtualTable CreateWriterTable() {
  VirtualTable table = CreateCommonTable<StepWriter>();
  table.Override(slot::kPut, PutVariable<false>, slot::kTypeCount, 3);
  table.Override(slot::kPut + 1, PutVariable<true>, slot::kTypeCount, 3);
  table.Override(slot::kPut + 2, PrepareSpan, slot::kTypeCount, 3);
  table.Override(slot::kPutSpan, PutSpan, slot::kSpanTypeCount);
  table.Override(slot::kGetSpanData, GetSpanData, slot::kSpanTypeCount);
  table.Override(slot::kPerformPuts, PerformPuts);
  table.Override(slot::kPerformDataWrite, PerformPuts);
  table.Override(
      slot::kFlush, +[](WriterEngine&, int /*transport_index*/) {});
  return table;
}

template <bool IsDeferred>
void GetVariable(ReaderEngine& engine, VariableBase& variable, void* data) {
  ReadSelection selection{
      variable.block_id,           variable.start,        variable.count,
      variable.memory_start,       variable.memory_count, variable.first_selected_step,
      variable.selected_step_count};
  if (variable.selection_type == adios2::SelectionType::WriteBlock || variable.start.empty()) {
    selection.start = selection.count = {};
  }
  engine.GetHandler().Get(variable, data, selection, IsDeferred);
}

#if ROSTRUM_ADIOS2_HAS_SELECTION
template <bool IsDeferred>
void GetSelection(ReaderEngine& engine, VariableBase& variable, void* data,
                  const adios2::core::Selection& given) {
  ReadSelection selection;
  if (given.HasBlockSelection()) selection.block_id = given.GetBlockID();
  if (given.GetSelectionType() == adios2::SelectionType::BoundingBox) {
    selection.start = given.GetStart();
    selection.count = given.GetCount();
  }
  selection.memory_start = given.GetMemoryStart();
  selection.memory_count = given.GetMemoryCount();
  selection.first_step = given.GetStepStart();
  selection.step_count = given.GetStepCount();
  engine.GetHandler().Get(variable, data, selection, IsDeferred);
}
#endif

adios2::MinVarInfo* ListBlocks(ReaderEngine& engine, const VariableBase& variable, size_t step) {
  auto* list = new adios2::MinVarInfo(engine.GetHandler().FindVariable(variable).DescribeBlocks());
  list->Step = step;
  return list;  // ADIOS2 deletes it.
}

bool GetMinMax(ReaderEngine& engine, const VariableBase& variable, size_t /*step*/,
               adios2::MinMaxStruct& result) {
  result = engine.GetHandler().FindVariable(variable).ComputeMinMax();
  return true;
}

VirtualTable CreateReaderTable() {
  VirtualTable table = CreateCommonTable<StepReader>();
  table.Override(slot::kGet, GetVariable<false>, slot::kTypeCount, 4);
  table.Override(slot::kGet + 1, GetVariable<true>, slot::kTypeCount, 4);
#if ROSTRUM_ADIOS2_HAS_SELECTION
  table.Override(slot::kGetSelection, GetSelection<false>, slot::kTypeCount, 2);
  table.Override(slot::kGetSelection + 1, GetSelection<true>, slot::kTypeCount, 2);
#endif
  table.Override(
      slot::kPerformGets, +[](ReaderEngine& engine) { engine.GetHandler().PerformGets(); });
  table.Override(slot::kListBlocks, ListBlocks);
  table.Override(slot::kGetMinMax, GetMinMax);
  return table;
}

template <typename Self, VirtualTable (*CreateTable)()>
IO::EngineFactory CreateFactory(EngineType type) {
  return [type](IO& io, const std::string& name, adios2::Mode mode,
                adios2::helper::Comm communicator) -> std::shared_ptr<Engine> {
    static const VirtualTable table = CreateTable();
    return std::make_shared<Self>(io, name, mode, std::move(communicator), table, type);
  };
}

void RegisterEngineType(const std::string& name, EngineType type) {
  const auto refuse_metadata = [](auto&&...) -> std::shared_ptr<Engine> {
    throw std::invalid_argument("rostrum: the engine cannot open a stream from saved metadata");
  };
  IO::RegisterEngine(name, {CreateFactory<ReaderEngine, CreateReaderTable>(type),
                            CreateFactory<WriterEngine, CreateWriterTable>(type), refuse_metadata});
}

}  // namespace

// `replaced_types` is a comma-separated list.
extern "C" void rostrum_register_adios2_engine(const char* replaced_types) {
  RegisterEngineType("rostrum", EngineType::kRostrum);
  std::istringstream types(replaced_types);
  for (std::string name; std::getline(types, name, ',');) {
    RegisterEngineType(name, name == "sst" ? EngineType::kSst : EngineType::kSscOrDataMan);
  }
}

}  // namespace rostrum::adios2_engine
