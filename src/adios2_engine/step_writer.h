#pragma once

#include <set>
#include <string>
#include <vector>

#include "adios2_engine/memory_box.h"
#include "adios2_engine/step_metadata.h"
#include "adios2_engine/stream_connection.h"
#include "adios2_engine/writer_run.h"

namespace rostrum::adios2_engine {

// Puts each step of one rank as a version of STREAM/RANK. Every block of an array variable is a
// Block with the variable's name. Construction, EndStep and Close are collective.
class StepWriter {
 public:
  StepWriter(adios2::core::Engine& engine, const std::string& file_name, adios2::Mode mode);

  adios2::StepStatus BeginStep(float timeout);
  size_t GetCurrentStep() const { return step_; }
  size_t CountSteps() const { return next_step_; }
  void Put(adios2::core::VariableBase& variable, const void* data, bool is_deferred);
  // Returns the key under which the variable keeps the span of the following PutSpan.
  size_t PrepareSpan(adios2::core::VariableBase& variable);
  // `fill_value` may be null.
  void PutSpan(adios2::core::VariableBase& variable, void* span, const void* fill_value);
  char* GetSpanData(int buffer_index) { return buffers_[buffer_index].data(); }
  void PerformPuts();
  void EndStep();
  void Close();

 private:
  struct PendingBlock {
    std::string variable;
    size_t index = 0;  // In the variable's record.
    MemoryBox memory;
    bool is_borrowed = false;  // `memory` is the program's.
  };

  // Adds a block with the variable's selection. A put outside a step begins one.
  VariableRecord& AddBlock(const adios2::core::VariableBase& variable);
  MemoryBox AllocateBuffer(size_t element_size, const adios2::Dims& count);
  void CopyBlock(PendingBlock& block);
  void CollectAttributes();
  void PutVersion();
  // Collective. Either every rank has put its version, or every rank throws.
  void PutStep();
  // `calls` has the WriterCall of each rank.
  void CheckAllRanksJoinStep(const std::string& calls);

  adios2::core::Engine& engine_;
  const StreamConnection connection_;
  const bool has_statistics_;
  const bool is_asynchronous_;
  WriterRun run_;
  int64_t step_ = 0;
  int64_t next_step_ = 0;
  bool has_failed_ = false;  // Equal on all ranks, which then make no further collective call.
  RankMetadata metadata_;
  std::vector<PendingBlock> blocks_;
  std::set<std::string> variables_with_spans_;
  // Steps mostly repeat their sizes, so the next one reuses these without page faults.
  std::vector<std::vector<char>> buffers_;
  size_t used_buffer_count_ = 0;
};

}  // namespace rostrum::adios2_engine
