# A put whose target received nothing was not hedged beside other traffic

Found by an independent tester (a model). With one cut path to a busy consumer, every put took half of its timeout. If the path failed within the last
8 MiB, the put timed out.

**Cause.** The target still reported, so it was not silent. The other puts' bytes on its link counted as its progress, `IsQueued` excused it, and its
mean rate made it look nearly done. Each of these estimates could veto the hedge, and nothing overrode them.

**Fix.** A fetch reports activity: any byte from a socket, or a source that says that it waits for its disk. A target without activity for half of
`failure_timeout` and its silence timeout, while its source has the whole object, is silent. The existing rule then hedges it without a trial or a budget, or resumes a
paused hedge. It keeps its chunks, and is paused or wins if it recovers.

**Rejected.** Counting whole chunks: on a full link a healthy transfer completes none for seconds, and hedges would add to the overload. Removing the
target would discard its chunks for what may be a retransmission timeout.

**Wrong guess.** The first fix assumed that even a full link gives each transfer some bytes in every two seconds. An independent tester (a model) sent 40 puts to one link of 10 MB/s:
healthy fetches showed nothing for longer, and the hedges raised the bytes sent from 1.3 to 1.9 times the objects'. The timeout now grows with the link's transfers, until the link has carried
4 MiB for each of them. The ratio is 1.26 again (`test_burst_to_one_consumer_is_sent_twice.py`).

**Result.** 3.6 s instead of 31 s beside the cut path. The simulated overloads stay within their bounds on the bytes sent.

**Tests.** `PutHedgingTest.FetchThatStallsBesideOtherTrafficIsHedged`, `test_put_takes_half_its_timeout_beside_a_cut_path.py`,
`test_put_times_out_when_its_last_chunks_stall.py`.
