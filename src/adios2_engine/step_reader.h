#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "adios2_engine/engine_type.h"
#include "adios2_engine/memory_box.h"
#include "adios2_engine/step_cursor.h"
#include "adios2_engine/step_index.h"

namespace rostrum::adios2_engine {

// What a Get selects, in the reader's order.
struct ReadSelection {
  std::optional<size_t> block_id;
  adios2::Dims start;  // Without these two, it selects the whole array or block.
  adios2::Dims count;
  adios2::Dims memory_start;
  adios2::Dims memory_count;
  size_t first_step = 0;
  size_t step_count = 1;
};

// Defines the variables and attributes of each step in the IO, and reads boxes of their blocks.
// Construction, BeginStep and Close are collective.
class StepReader {
 public:
  StepReader(adios2::core::Engine& engine, const std::string& file_name, adios2::Mode mode,
             EngineType type);

  adios2::StepStatus BeginStep(float timeout);
  size_t GetCurrentStep() const { return cursor_.step_number(); }
  size_t CountSteps() const { return cursor_.step() == nullptr ? 0 : GetCurrentStep() + 1; }
  IndexedVariable& FindVariable(const adios2::core::VariableBase& variable);
  void Get(const adios2::core::VariableBase& variable, void* data, const ReadSelection& selection,
           bool is_deferred);
  void PerformGets();
  void EndStep();
  void Close();

 private:
  struct BlockRead {
    std::string variable;
    std::string dtype;
    const IndexedBlock* block = nullptr;
    std::vector<rostrum_range> ranges;
    MemoryBox destination;
    bool follows_earlier_reads = false;  // It may overwrite their results.
  };

  void DefineVariables();
  void DefineAttributes();
  void GetValues(const std::string& name, const IndexedVariable& variable, void* data,
                 const ReadSelection& selection) const;
  void AddReads(const adios2::core::VariableBase& target, const IndexedVariable& variable,
                void* data, const ReadSelection& selection);
  // `start` is in the global array, and in the reader's order like `selection`.
  adios2::Dims ConvertMemoryStart(const ReadSelection& selection, const adios2::Dims& start) const;
  bool MayBlocksOverlap(const std::string& name) const;

  adios2::core::Engine& engine_;
  const EngineType type_;
  const StreamConnection connection_;
  StepCursor cursor_;
  StepIndex index_;
  std::map<std::string, size_t> attribute_steps_;  // The step that first had each attribute.
  // After either, the current step is not acknowledged.
  bool has_failed_read_ = false;
  bool has_failed_ = false;  // Equal on all ranks, which then make no further collective call.
  std::vector<BlockRead> reads_;
};

}  // namespace rostrum::adios2_engine
