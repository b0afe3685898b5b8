#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/inline_vector.h"
#include "directory/state/catalog_rows.h"

namespace rostrum {

// Groups the live versions that have a current step by stream and step, so that the number of
// names at a step is known without visiting a version.
//
// It omits a name that equals its stream, which VersionIndex orders by step already.
class StepIndex {
 public:
  using VersionList = InlineVector<VersionId, 2>;  // Sorted, and never empty.
  using StepMap = std::map<int64_t, VersionList>;

  // The result is invalid once a version is added or removed.
  const StepMap& GetSteps(std::string_view stream) const;

  void AddVersion(std::string_view name, int64_t step, VersionId id);
  // Ignores a version that is not indexed.
  void RemoveVersion(std::string_view name, int64_t step, VersionId id);
  // Hides the stream's versions at once. Their memory is freed as they are removed.
  void DeleteStream(const std::string& stream);

 private:
  std::map<std::string, StepMap, std::less<>> streams_;
  std::multimap<std::string, StepMap, std::less<>> deleted_streams_;
};

}  // namespace rostrum
