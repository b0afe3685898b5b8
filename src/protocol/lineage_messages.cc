#include "protocol/lineage_messages.h"

#include "base/errors.h"
#include "protocol/names.h"

namespace rostrum {

std::string RecipeJob::GetStream() const { return std::string(GetStreamName(output.name)); }

Status ValidateLineage(const Lineage& lineage) {
  ROSTRUM_RETURN_IF_ERROR(ValidateRecipeName(lineage.recipe));
  if (lineage.inputs.size() > kMaxLineageInputCount) {
    return MakeError(ErrorCode::kInvalidArgument, "lineage has {} inputs; the limit is {}",
                     lineage.inputs.size(), kMaxLineageInputCount);
  }
  for (const VersionReference& input : lineage.inputs) {
    ROSTRUM_RETURN_IF_ERROR(ValidateName(input.name));
    if (input.version == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "lineage input {:?} has version 0; versions start at 1", input.name);
    }
  }
  return ValidateJsonObject("parameters", lineage.parameters);
}

}  // namespace rostrum
