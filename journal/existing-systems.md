# What existing staging systems do, and where we differ

The first user moves 36 GB/s between stages on 2,000 nodes for a week, and expects 30 to 90 node
failures in that time. Before writing code we asked whether an existing design could be adopted. The
facts below come from a survey of those systems' sources and manuals; we reproduced none of them for
this entry.

## Placement

| System | Where the bytes go | What a node failure costs |
| --- | --- | --- |
| ADIOS2 SST, DIMES | They stay in the writer's process | The writer's queued steps |
| Ray, DYAD, UnifyFS | The producer's node | That node's objects; Ray reruns tasks, but not plain puts |
| DataSpaces | The server to which the client is bound | That server's objects and its part of the index |
| Mooncake Store | Segments that a master draws at random | Possibly that node's objects: a put can succeed with fewer replicas than requested |
| DAOS, 3FS | Dedicated storage servers, across fault domains | Nothing, but every hop crosses the network at least twice |

The fast systems are fast because they send the bytes once, from producer to consumer. The safe ones
send them to storage and back. We try to have both: **the replica is placed on the consumer's node**,
so the one transfer that a hand-off needs anyway also protects the object. Locations are therefore
recorded in a directory and cannot be computed from a hash. Replicas must be in different racks:
with two rack-blind copies, losing 40 of 2,000 nodes would destroy about 390 of a million objects.

## Spill

Ray spills when its store is 80% full, and a put that took 11 ms then takes 490 ms. Vineyard writes
to disk inside the allocation call while it holds a lock. Both choose victims without knowing who
reads next. SST queues without limit by default.

We start to write in the background well before RAM is full, so that an allocation only has to drop a
clean copy. The directory knows every group's position, so the victim is the version that will be read
*last*. For an in-order consumer that is the newest one, the opposite of what LRU picks. We do not
write everything through, which would be about 3 TB per node per day for data that lives for seconds.

## Recovery

Failure detectors in Ray, DAOS, Ceph and 3FS need 15 to 60 s by default, which is 3 to 12 snapshot
periods. None of the in-memory systems re-protects data afterwards, and none has an acknowledgement
that covers both the data and its directory entry.

We separate three reactions by what a false alarm would cost:

| Reaction | After | Cost of a false alarm |
| --- | --- | --- |
| A put or get hedges to another node | from 100 ms | One redundant transfer |
| Suspicion: elections, reassignment of names | 400 ms | A redelivery |
| Death: repair | 4 s | Copying one node's data |

No operation waits for the last of these. Repair is many-to-many, as in RAMCloud and 3FS: 1.2 TB over
1,960 survivors is 0.6 GB each.

## What we decided against

- **Erasure codes.** A snapshot is consumed within seconds, and its second copy is its delivery, so
  encoding would add traffic.
- **Lineage alone.** A simulation's snapshot cannot be recomputed cheaply. Lineage is an option for
  deterministic stages, and unlike Ray and Alluxio we check the regenerated bytes.
- **Metadata in the producer**, as in Ray. It is fast, and it dies with the producer.
