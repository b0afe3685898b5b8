# A held name crashed the shard leaders

Found by an independent tester (a model). Three of five nodes ended with SIGSEGV when a step completed.

**Cause.** A member's cursor was erased while its step gate still held the name. The release then used the end iterator.

**Fix.** The gate forgets the name with its cursor, and a release creates a missing cursor.

**Cost.** None.

**Test.** `test_held_name_of_another_member.py`.
