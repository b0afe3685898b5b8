# Many transfers on one link collapsed

Found by an independent tester (a model). 64 puts of 8 MB on a 25 MB/s link, 200 gets on a 10 MB/s link, and repair with
16 shards on 4 MB/s links kept the links saturated while almost nothing finished.

**Cause.** Among dozens of TCP streams each pauses for 400 ms, which counted as a silent peer. The retry discarded the
chunks, puts hedged, and nothing limited reads or overdue repairs.

**Fix.** A source is silent only if all streams from it are. After a timeout that later bytes prove premature, its
timeout is 3.2 s for 30 s. A fetch keeps its chunks and tries its sources again while a round brings any. A node reads
from 24 holders' copies at once, 8 per holder, and sends 8 overdue streams. A put's stall timeouts grow with the node's
transfers.

Without that last change, the 64 puts succeeded in 48 s, and with it in 23 s (one run each; the link needs 20 s). The
200 gets took 24 s. I did not queue puts at the sender: slow receivers would hold the slots, and the coordinator would
hedge the waiting puts. Simultaneous puts therefore share the link and finish together.

**Cost.** After a pause or congestion, a read from a holder that has failed silently and is not yet suspect can wait 3.2
s. A read can wait behind eight of a similar size from its holder. With n puts in transit, a slow but live target is
hedged n/4 times later, at most 16 times.

**Tests.** `congestion_test.cc`, `test_simultaneous_transfers.py`.
