# `drain` said that an existing node did not exist

Found by an independent tester (a model). Through a node that was joining or resuming, `drain` exited with *not found*, which a script can take for "already removed".

**Cause.** The handler looked the name up in a map that was absent or outdated.

**Fix.** If the name is missing, it commits an empty change, awaits that map, and looks again.

**Cost.** A wrong name takes one controller entry, and waits for the timeout while the controller is unavailable, as in `node-remove`.

**Test.** `AdminFaultTest.DrainThroughANodeWithoutAMapIsUnavailable` and `OnlyTheControllerDeniesThatANodeExists` failed before.
