// A rollback finds no row for a version that has already retired. These functions record what it
// must undo for such a version, and undo it. They implement ShardRules::kRelease3.
#pragma once

#include <cstdint>

#include "directory/state/catalog.h"
#include "directory/state/shard_commands.h"
#include "protocol/directory_messages.h"

namespace rostrum {

// Call before `request` adds a version to `name`.
void RecordStep(NameRow& name, const CommitRequest& request, ShardRules rules);
// Call before RecordStep, from ShardRules::kRelease3Revision2.
void RecordSteplessInteger(NameRow& name, const CommitRequest& request);
// Call before a version retires.
void TrackRetirement(Catalog& catalog, VersionId id);
// Call before a rollback forgets the sequence of a live version.
void TrackRollback(Catalog& catalog, VersionId id);

// Stops the retired versions that `request` covers from counting as newer than the live ones.
void RollBackRetiredVersions(Catalog& catalog, NameId name, const RetireAfterStepRequest& request);
// Forgets the retired steps above `step`, and their sequences. It progressions before the name's
// first put since the rollback, so that a rollback visits no reclaimed name. Idempotent.
void RollBackHistory(Catalog& catalog, NameId name, int64_t step, ShardRules rules);
// Call before every put. The integers that SequenceSteps does not track, and that a rollback may
// have undone, become too old to check. Before ShardRules::kRelease4, they were forgotten from the
// first one that was put above the step of the rollback.
void EraseUntrackedIntegers(Catalog& catalog, NameId name, const CommitRequest& put,
                            ShardRules rules);

}  // namespace rostrum
