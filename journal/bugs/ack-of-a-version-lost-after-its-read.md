# A version that was lost after its read was delivered again

Found by a code review. If a version was lost between its read and `client.ack` or `StreamDataset.commit`, it
stayed retained, and the group received it again when it returned.

**Cause.** Only `event.ack()` told the shard that the version had been read. The shard took any other
acknowledgement of a lost version for a skip.

**Fix.** A commit says which samples it has read. A client remembers its last 16,384 to 32,768 reads, and
forgets a version that it later sees as lost.

**Cost.** Up to about 3 MB per client. An acknowledgement through a client that has not read the version still
counts as a skip, because deleting unread data would be worse.

**Test.** `test_ack_after_loss.py`.
