# The client library's threads, failover and fork handling

## Who reads the socket

A client multiplexes the calls of many threads on one connection, and must notice a silent node
while any of them waits.

| Option | For | Against |
| --- | --- | --- |
| A reader thread per client | Simple | One more thread switch per reply, and a thread in every idle process and across every fork |
| A connection per calling thread | No sharing | Pins and the order of puts belong to a session, so they would span connections |
| One waiting caller reads for all | No switch for a lone caller, and no idle thread | Nobody reads while nobody waits |

The third is built. The first two were rejected by reasoning, not measured. Its drawback matters in
two cases. A notice has no reply, so its sender waits until the socket has taken it; otherwise a
burst of released views would stay pinned until the next call. A late reply to an interrupted call
is decoded by whoever reads next, into an object that owns its pins, and dropping that releases them.

Connecting does run on a background thread. A handshake with a frozen node takes a whole suspicion
timeout, which would delay Ctrl-C and would charge each probe of the preferred node to some call.

## Detecting a silent node

The reader pings after a quarter of the suspicion timeout and fails over after all of it. Silence is
summed over check intervals, each capped at its nominal length, so a client that was itself paused
for a minute counts 50 ms. A failover closes nothing: the old socket stays open while any view
exists, because the node ends a session's pins with its socket (I7).

## Order and retries

A put keeps its `PutId` through every retry (I2). It takes a new timestamp only if the shard said
that the old one had expired, no attempt can have committed, and no later put of the name can have
committed. Sending only the head of each name's queue would have been simpler, but would limit
`put_async` on one name to one put per log sync. So an attempt may start as soon as all earlier puts
of its name have sent theirs on the same connection.

The first version ordered an allocation at `allocate`. An open writer then blocked every later put
to its name, and two nested writers deadlocked. It is now ordered at its commit. The first test of
that found that the commit still used the reservation's id.

An asynchronous put resends from its pinned extent, which stays mapped after the node's death. With
no shared memory there is no such copy. Making one would cost more than the wait for the commit,
because replication overlaps the upload, so that put finishes before `put_async` returns.

## Memory after a commit or a fork

After `Commit`, the writer's pages are remapped copy-on-write. Remapping them as anonymous zeros
would release the arena sooner, but a program that reads `writer.data` afterwards would get zeros
and no error.

A forked child leaks the parent's session instead of destroying it, because another thread may have
held its locks. Only small state that the child needs (pin counts, subscription positions) is locked
around the fork. If the `ForkNotice` cannot be sent at once, the child keeps the socket, and the
parent never releases the existing pins: that wastes memory, but never reuses it under a view.

## Forking under AddressSanitizer

A fork test hung under g++ 12's AddressSanitizer. Both stacks that I read showed the child waiting for a
lock of the sanitizer's own allocator, which another thread had held at the fork. Waiting until the
parent's other threads slept did not help: three of four runs of 70 repetitions still hung. The fork's own
`ForkNotice` wakes the fake node's thread, which explains that. The tests now pause that thread across the fork instead
of being skipped. With the sanitizer's allocator preloaded on a loaded machine, 4 of 102 runs hung
without the pause, and none of 90 with it.
