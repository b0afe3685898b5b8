# A read of a deleted stream consumed a version of its successor

Found by an independent tester (a model), in unreleased code.
`client.ack` retired a lost version that nobody had read.

**Cause.** The client remembered its reads by name and number, which a recreated stream reuses.

**Fix.** The acknowledgement carries the id of the object that was read, and the shard compares it.
An epoch would not do, because the reply to a get has none.

**Cost.** One appended field in the request, and an object id per remembered read.

**Test.** `test_read_of_a_deleted_stream_does_not_consume_its_successor`.
