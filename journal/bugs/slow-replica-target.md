# Puts waited for one slow link

Found by a run on 64 machines. Puts waited for a target behind a slow link while other nodes were idle. On one
machine, 60 MB took 7.6 s with the target's link at 8 MB/s.

**Cause.** A target was hedged only when it made no progress.

**Fix.** If a target below 100 MB/s needs over 3.2 s more, another node races it for as long as that would
finish twice as soon. The same put took 1.6 s. A node runs one race at a time, and waits 4 to 16 s after one
that gained nothing, because its own link may be the slow one.

**Cost.** A producer whose own link is slow shares it with a useless hedge for 0.8 s in every 17 s. A consumer behind the slow link still keeps its names and receives at
that link's rate: moving them needs a comparison of the members' rates, which was not built.

**Test.** `test_put_beside_slow_link.py` and `test_member_behind_slow_link.py`.

## Puts without a local copy

Their targets were not watched at all. Now every target but the first, to which the client uploads, is raced in the same way.
Such a put may have one more target during a race, because a slow target also slows the one that it supplies.

The first target is still awaited. The client is its only source, and cannot upload to two nodes in one attempt, so there is no race that
shows whose link is slow. Restarting without that evidence would make every large put of a client with a slow or shared link
lose its first 0.8 s, and could pick the same node again. I did not build it.

`test_forwarded_put_beside_slow_link.py` has both cases. Without the change, the first kept the slow node as a holder.
