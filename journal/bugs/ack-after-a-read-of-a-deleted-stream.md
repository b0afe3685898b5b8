# A read of a deleted stream consumed a version of its successor

Found by an independent tester (a model), in unreleased code.
`client.ack` retired a lost version that nobody had read.

**Cause.** The client remembered its reads by name and number, which a recreated stream reuses.

**Fix.** The acknowledgement carries the id of the object that was read, and the shard compares it.
An epoch would not do, because the reply to a get has none.

**Cost.** One appended field in the request, and an object id per remembered read.

**Test.** `test_read_of_a_deleted_stream_does_not_consume_its_successor`.

## A regenerated version

An independent tester (a model) found that the comparison of objects forgot a read if the version was regenerated afterwards, so a
version that was then lost stayed unconsumed. The leader now replaces the read object with the current one before it logs the
acknowledgement, which changes no log rule. `test_ack_of_a_regenerated_version.py` failed before.
