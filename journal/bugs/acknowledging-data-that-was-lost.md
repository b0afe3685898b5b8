# The acknowledgement of received data counted as a skip

**Found by** independent testers (models).

**Symptom.** A consumer received a version, which was then lost, or whose returned holder had not offered it yet. After `event.ack()` it never retired, and a new member received it again.

**Cause.** The shard took every acknowledgement of a version with the lost flag for that of a `lost` event.

**Fix.** The acknowledgement of a data event says so. One by version number keeps the old rule, because the shard cannot know that the caller has read the version.

**Test.** `ShardVersionsTest.AcknowledgedDataRetiresAlthoughItWasLostMeanwhile`.
