# recover renumbered the versions of a space that 0.1 stopped

Found by an independent tester (a model). Every version since the last snapshot got a new number, and the
acknowledgements no longer matched.

**Cause.** Logs of 0.1 have no commit index, so the founder took them for an uncommitted tail.

**Fix.** If no entry is known to be committed, the founder takes those through the last map of `down` as committed,
because `down` waits for the shards to apply that map. A shutdown record would be weaker evidence: a single leader can
stop cleanly with an uncommitted tail. A leader that was deposed within the election timeout before `down` could still
have logged that map without committing it. Logs that 0.1 left after a signal or a crash are still renumbered.

**Cost.** None.

**Test.** `test_recover_of_first_release.py`.
