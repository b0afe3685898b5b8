# Stream settings could make the cluster map larger than a frame

Found by a code review. 1,024 streams with 64 groups of 1,024 bytes are within the limits, and give a map of over 64 MiB,
which no joining node could receive. Only the unit test has shown the size.

**Cause.** Nothing bounded the product of the three limits.

**Fix.** A change that would take the group names of all streams beyond 16 MiB is refused. A change that adds none always passes.

**Cost.** A new limit, which 4,096 streams with 64 groups of 32 bytes still meet. A change that adds groups visits every stream.

**Test.** `ChangeStreamTest.TheLongestGroupNamesLeaveTheMapWithinAFrame`.
