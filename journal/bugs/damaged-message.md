# A damaged message changed a name, and aborted a node

Found by an independent tester (a model), whose router overwrote single bytes of TCP packets. Virtual adapters leave TCP's checksum
unverified, so the bytes arrived as they would through a faulty adapter that computes that checksum. Within 20 s, `poll` raised
`UnicodeDecodeError` for an event, and a node aborted at a log entry that it could not decode.

**Cause.** Only chunks and objects had their own checksums. Log entries got theirs when each voter wrote them.

**Fix.** Each frame has a checksum of its payload, and one of its header. With a single checksum, a receiver would wait for up to 64 MiB after
a damaged length, and the calls behind it would time out. A failure closes the connection, which every caller already handles.
The Unix socket has them too, so that there is one format.

**Result.** In 90 s with 1,053 damaged packets, and with failing relays, 38,370 records had no violation, and no call with a 30 s timeout expired.

**Tests.** `RejectsEveryFlippedBitWithoutFurtherInput`, `test_damaged_frame_is_not_answered`, and the `damage` case of `soak_groups_and_steps.py`.
