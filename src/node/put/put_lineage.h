// The steps that lineage adds to a put. After any error or timeout, the put takes replicas instead.
#pragma once

#include <optional>
#include <string>

#include "node/put/put_services.h"
#include "protocol/lineage_messages.h"

namespace rostrum {

// True if `recipe` has verified workers in as many domains as `name` needs replicas.
Task<bool> CanRelyOnRecipe(PutServices& services, const std::string& name,
                           const std::string& recipe, ClientId producer);

// Pins the inputs of `request.lineage` for the copy with `claim`. The shards of the inputs release
// the pins of a put that does not use them.
Task<std::optional<InputPins>> PinInputs(PutServices& services, const CommitRequest& request,
                                         const ReplicaId& claim,
                                         const InputChecksums& input_checksums);

// If `record` has lineage, lets its recipe's shard check it.
void OfferSample(PutServices& services, const VersionRecord& record, ClientId producer,
                 const InputChecksums& input_checksums);

}  // namespace rostrum
