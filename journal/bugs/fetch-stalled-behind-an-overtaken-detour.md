# A fetch between healthy nodes stopped for good in its last chunks

Found by an independent tester (a model). After 1.5 s of congestion, a quarter of the readers could never read the version again. It probably explains
the put that took 31 s at full size.

**Cause.** A detour in its trial may request two chunks. If duplicates won both, it had no connection and no right to request, so it neither failed nor
passed. When the last direct path failed, the fetch relied on that detour, and the retry of the direct paths waited for a stored chunk. The same wait kept a get on a
relay of 25 kB/s for 19 s after an outage of 1 s.

**Fix.** Such a trial is dropped. Independently of any detour's state, failed direct paths are retried after five silence timeouts (2 s). The retry after
100 ms still needs a stored chunk: retrying a dead source at once would delay the fetch's failure, and so each failover, by a silence timeout.

**Tests.** `RandomChunkFetcherTest.FetchProgressesOnceOnePathWorks`, `test_transfer_stalls_forever_in_its_last_chunks.py`,
`test_get_waits_for_a_slow_detour_after_its_path_recovers.py`.
