#include "adios2_engine/abi.h"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <stdexcept>

namespace rostrum::adios2_engine {

// The library's virtual table of core::Engine, with its header.
extern const VirtualFunction kBaseTable[] __asm__("_ZTVN6adios24core6EngineE");
// The same of helper::CommImplDummy, the communicator of a single process.
extern const VirtualFunction kCommunicatorTable[] __asm__("_ZTVN6adios26helper13CommImplDummyE");

namespace {

void RequireMatch(bool is_equal, const std::string& subject) {
  if (is_equal) return;
  throw std::runtime_error("rostrum: the program's libadios2_core differs from ADIOS2 " +
                           std::string(ADIOS2_VERSION_STR) + " for CPUs in " + subject +
                           ", so the engine cannot use it");
}

bool HasSymbolName(VirtualFunction function, const std::string& type, const std::string& name) {
  Dl_info symbol{};
  return dladdr(reinterpret_cast<void*>(function), &symbol) != 0 && symbol.dli_sname != nullptr &&
         std::string(symbol.dli_sname).find(type + std::to_string(name.size()) + name) !=
             std::string::npos;
}

void VerifyVariableLayout(adios2::core::IO& io) {
  const std::string name = "rostrum layout probe";
  adios2::core::VariableBase& variable = io.DefineVariable<double>(name, {9}, {1}, {2}, false);
  variable.SetMemorySelection({{3}, {7}});
  variable.SetBlockSelection(4);
  variable.SetStepSelection({5, 6});
  variable.SetConstantDims();
  // The numbers come first, because a vector at a wrong position cannot be read.
  const bool is_equal =
      variable.kind == adios2::ShapeID::GlobalArray && variable.block_id == 4 &&
      variable.first_selected_step == 5 && variable.selected_step_count == 6 &&
      variable.has_constant_dimensions && variable.element_size == sizeof(double) &&
      variable.selection_type == adios2::SelectionType::WriteBlock &&
      variable.shape == adios2::Dims{9} && variable.memory_count == adios2::Dims{7};
  io.RemoveVariable(name);
  RequireMatch(is_equal, "the layout of variables");
}

}  // namespace

VirtualTable::VirtualTable() {
  Dl_info unused{};
  void* symbol = nullptr;
  dladdr1(kBaseTable, &unused, &symbol, RTLD_DL_SYMENT);
  RequireMatch(symbol != nullptr && static_cast<ElfW(Sym)*>(symbol)->st_size == sizeof entries_,
               "the number of virtual functions");
  std::copy_n(kBaseTable, entries_.size(), entries_.begin());
  for (const auto& [index, name] : {std::pair{slot::kBeginStep, "BeginStep"},
                                    {slot::kFlush, "Flush"},
                                    {slot::kPutSpan, "DoPut"},
                                    {slot::kPut, "DoPutSync"},
                                    {slot::kGet, "DoGetSync"},
                                    {slot::kClose + 1, "DestructorClose"},
                                    {slot::kCountSteps, "DoSteps"}}) {
    RequireMatch(HasSymbolName(GetSlots()[index], "Engine", name), std::string("the index of ") + name);
  }
  RequireMatch(HasSymbolName(kCommunicatorTable[kHeaderSize + slot::kAllGather], "Dummy", "Allgather"),
               "the index of Allgather");
}

void VerifyAbi(adios2::core::Engine& engine, adios2::core::IO& io) {
  RequireMatch(&io.parameters == &io.GetParameters(), "the layout of IO");
  engine.is_in_step = true;
  RequireMatch(engine.io == &io && engine.BetweenStepPairs(), "the layout of engines");
  engine.is_in_step = false;
  VerifyVariableLayout(io);
}

// Comm's own collectives are templates, whose instances only some builds of the library export.
std::string AllGatherBytes(const adios2::helper::Comm& communicator, char value) {
  using AllGather = void (*)(const void* self, const void* input, size_t input_count,
                             int input_type, void* output, size_t output_count, int output_type,
                             const std::string& hint);
  constexpr int kCharType = 1;
  std::string values(communicator.Size(), '\0');
  reinterpret_cast<AllGather>((*communicator.implementation)[slot::kAllGather])(
      communicator.implementation, &value, 1, kCharType, values.data(), 1, kCharType,
      "in the engine rostrum");
  return values;
}

}  // namespace rostrum::adios2_engine
