# A group missed `retired` events

**Found by** a code review, and reproduced by an independent tester (a model).

**Symptom.** A group that acknowledged every second version got no event for the oldest of its 1,100 gaps.

**Cause.** To bound memory, the shard recorded old gaps as acknowledged.

**Fix.** It forgets old acknowledgements of retired versions instead.

**Cost.** Beyond 1,024 gaps, a `retired` event can also cover versions that the group had acknowledged. No data is delivered again.

**Test.** `ShardVersionsTest.SparseAcknowledgementsOfRetiredVersionsStayBounded`.
