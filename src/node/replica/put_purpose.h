#pragma once

#include <optional>

#include "protocol/regeneration_options.h"
#include "store/store.h"

namespace rostrum {

// Returns the purpose with which a node admits a put's first copy or standby replica.
inline CopyPurpose GetPutPurpose(bool is_lagging,
                                 const std::optional<RegenerationOptions>& regeneration,
                                 bool is_restored, bool is_replacement) {
  // The copy of a full space must fit in an equal one, although its streams arrive in another
  // order.
  if (is_restored) return CopyPurpose::kRestoration;
  if (!regeneration && is_replacement) return CopyPurpose::kReplacingPut;
  if (!regeneration) return is_lagging ? CopyPurpose::kLaggingPut : CopyPurpose::kPut;
  if (regeneration->ignores_reserve) return CopyPurpose::kForcedRegeneration;
  return regeneration->is_awaited ? CopyPurpose::kAwaitedRegeneration : CopyPurpose::kRegeneration;
}

}  // namespace rostrum
