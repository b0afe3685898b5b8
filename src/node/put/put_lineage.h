// The steps that lineage adds to a put. After any error or timeout, the put takes replicas instead.
#pragma once

#include <optional>
#include <string>

#include "node/put/put_services.h"
#include "protocol/lineage_messages.h"
#include "protocol/session_messages.h"

namespace rostrum {

// Returns whether `recipe` has verified workers in as many domains as `name` needs replicas, and
// has reproduced an output of `producer`.
Task<RecipeAssessment> AssessRecipe(PutServices& services, const std::string& name,
                                    const std::string& recipe, ClientId producer);

// True if this node has capacity for all replicas of `object`, which it counts until they exist,
// and nodes in enough other domains have capacity for one each. So a space takes no more versions
// with lineage than it would with replicas.
Task<bool> HasCapacityForLineage(PutServices& services, const ObjectDescriptor& object);

// Has a worker recompute the output of an unverified producer. Returns true if the put can then
// rely on the recipe. Leaves half of the time until `deadline` for the replicas.
Task<bool> VerifyProducer(PutServices& services, SampleNotice sample, TimePoint deadline);

// Pins the inputs of `request.lineage` for the copy with `claim`. The shards of the inputs release
// the pins of a put that does not use them.
Task<std::optional<InputPins>> PinInputs(PutServices& services, const CommitRequest& request,
                                         const ReplicaId& claim,
                                         const InputChecksums& input_checksums);

// Requires `header.lineage`.
SampleNotice MakeSample(const PutServices& services, const session::PutHeader& header,
                        const ObjectDescriptor& output, uint64_t checksum);

// Lets the recipe's shard check a committed output.
void OfferSample(PutServices& services, const SampleNotice& sample);

}  // namespace rostrum
