# A paused name moved with its versions in progress

Found by an independent tester (a model), in unreleased code.
A second member repeated the versions of one that had stopped polling, or that registered again after a rollback.

**Cause.** One poll at the start of the pause counted as polling. The pause also made the node drop its claim.

**Fix.** The owner must poll in the last third of the pause; the leader asks its node every second.
The node discards the queued events of a paused name, but keeps the claim.

**Cost.** One round trip per second during a pause.

**Test.** `PausedNameTest`.
