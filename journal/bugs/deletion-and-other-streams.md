# Deleting a stream redelivered another one

Found by an independent tester (a model). A second member received the versions that the first was processing.

**Cause.** The deletion removes the member until it registers again, and its group's claim period had passed.

**Fix.** The period starts again, and a pending handover also waits for it.

**Cost.** Names without an owner wait 0.4 s after such a deletion. A slower registration still redelivers.

**Test.** `test_member_through_a_deletion.py`.
