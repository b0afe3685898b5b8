# New members received nothing while one acknowledged late

Found by an independent tester (a model). A member acknowledged each version when the next of its name
arrived. Three members that joined got no event in 30 s.

**Cause.** A name moved only while its owner held no unacknowledged version of it, and such a member always
holds one.

**Fix.** With that member, a move must either repeat the held version or let the new member skip it. Skipping
breaks P3, and nobody would ever acknowledge the version. So the move repeats it, but only after the cheaper
ways have failed. The node reports each refused release with its client's position. After four refusals, each
after the versions of the previous one were acknowledged, the name pauses. A member that processes versions
concurrently then finishes, and nothing repeats. If the owner polls, but does not finish within four times its
longest delay (at least 10 s), and a further version waits, the name moves. Otherwise the pause ends without a
move. A member does not end while one of its names is paused.

**Cost.** A pause of that name, and one repeat of the held versions, for each move away from such a member. A
concurrent member repeats a version only if it takes over four times as long as its predecessors. Three
appended protocol fields.

**Test.** `SubscriptionGroupTest.NewMemberTakesNamesFromOneThatAcknowledgesAfterTheNextVersion`,
`HandoverFromAMemberThatProcessesConcurrentlyRepeatsNothing`, and `test_rebalancing_with_late_acks.py`.

As an expected failure, its test waited 5 s, which is less than the pause. It now waits the 30 s of the original report.
