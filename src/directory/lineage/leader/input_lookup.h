// How an output's shard asks for the state of the output's inputs.
#pragma once

#include "protocol/directory_messages.h"

namespace rostrum {

// An input inherits `is_awaited` from the output.
inline LookupRequest MakeInputLookup(const Lineage& lineage, const InputPins& pins, size_t index,
                                     bool is_awaited) {
  return {.name = lineage.inputs[index].name,
          .pinned_input = pins.inputs[index],
          .ignores_group_loss = true,
          .is_background = !is_awaited};
}

}  // namespace rostrum
