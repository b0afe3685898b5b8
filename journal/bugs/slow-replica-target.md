# Puts waited for one slow link

Found by a run on 64 machines. Puts waited for a target behind a slow link while other nodes were idle. On one
machine, 60 MB took 7.6 s with the target's link at 8 MB/s.

**Cause.** A target was hedged only when it made no progress.

**Fix.** If a target below 100 MB/s needs over 3.2 s more, another node races it for as long as that would
finish twice as soon. The same put took 1.6 s. A node runs one race at a time, and waits 4 to 16 s after one
that gained nothing, because its own link may be the slow one.

**Cost.** A producer whose own link is slow shares it with a useless hedge for 0.8 s in every 17 s. A consumer behind the slow link still keeps its names and receives at
that link's rate: moving them needs a comparison of the members' rates, which was not built.

**Test.** `test_put_beside_slow_link.py`; for the member, see [a later record](burst-at-an-unmeasured-member.md).

## Puts without a local copy

Their targets were not watched at all. Now every target but the first, to which the client uploads, is raced in the same way.
Such a put may have one more target during a race, because a slow target also slows the one that it supplies.

The client is the only source of the first target, and cannot upload to two nodes in one attempt, so no race shows whose link is slow. Restarting every slow
upload would cost a client with a slow link the start of each put, and could pick the same node again. So the restart is itself the trial, with a budget: it discards at most 1/8 of
the object, and for 60 s afterwards the client's node avoids that target for uploads and restarts no other. A receiver used to discard the rest of an upload whose copy was gone, over
the same slow link; it now closes the connection. 60 MB for a consumer behind 4 MB/s took 15 s, and the whole test of it now takes 2.2 to 2.7 s.

Making a standby the first target of every such put would need no measurement. It fails if the standby is slow, and costs a second transfer where one replica suffices.

`test_forwarded_put_beside_slow_link.py` has both cases. An upload that slows down after its first eighth, or within 60 s of another node's, is still awaited.
