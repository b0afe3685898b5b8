#pragma once

#include <map>
#include <string>

#include "adios2_engine/step_metadata.h"
#include "adios2_engine/stream_connection.h"

namespace rostrum::adios2_engine {

// Chooses the attributes that one rank stores. Every step has all attributes, because a reader may
// start at any step.
class WriterAttributes {
 public:
  using RecordMap = std::map<std::string, AttributeRecord>;

  explicit WriterAttributes(const StreamConnection& connection) : connection_(connection) {}

  // For rank 0 of an appending writer. Does nothing if `step` is no longer readable.
  void InheritFromStep(int64_t step);
  // Collective. Omits the attributes for which rank 0's record is as good.
  RecordMap Collect(const adios2::core::IO& io, int64_t step);

 private:
  const StreamConnection& connection_;
  RecordMap inherited_;  // Without those that this IO has defined since.
  RecordMap previous_;   // Those of the IO in the previous step.
};

}  // namespace rostrum::adios2_engine
