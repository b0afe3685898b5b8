# Keeping pollers away from a shard

**Problem.** 600 ranks that ask for a newer model ten times a second slowed the commits of its shard by 12% at p50.
Each poll is a linearizable read, so the leader's one thread received it, ran a round of heartbeats and replied. Ranks
that block in a waiting get cost nothing measurable.

Figures are from `rostrum bench fan-in --size 8MB --pollers 600 --poll-interval 100ms` on an otherwise idle 32-core
AMD EPYC VM: a 1 KiB put's time with pollers over its time without, which alternate within a run. Each design ran on
another VM.

| Design | p50 | p99 |
| --- | --- | --- |
| Every poll is a read-index round | 1.12 | 1.01 |
| The leader holds repeated polls for up to 10 ms, and answers them after one round | 1.06, 1.05 | 1.30, 1.29 |
| **Another node combines the polls into one lookup per 5 ms** | 1.06, 1.11, 1.04 | 1.08, 1.19, 1.06 |

**Batching at the leader** was expected to be enough, because it removes four of the six messages per poll. It halved
the cost at p50 and created a worse one at p99, probably from commits that arrive during a burst of 60 replies. It has
no advantage over the last design, and was removed.

**Sharing lookups among the clients of a node** was rejected on paper. A poll may join only a lookup that has not been
sent, and with 375 polls a second per node and a lookup of 0.3 ms, there is hardly ever one. Holding polls long enough
to matter would block each rank for tens of milliseconds. And 600 ranks on 600 nodes would share nothing.

**An aggregator** (`poll_aggregator.cc`) applies the same rule to the whole space, where 5 ms collect 30 polls. The
leader's load is then 200 lookups a second for any number of pollers. The aggregator has no state, so a node that gets
no answer in 100 ms asks the shard itself. Only a lookup that repeats one that found nothing takes this path, so an
ordinary get pays nothing. The cost is one more hop and up to 5 ms for each poll.

**The method was faulty too.** In those last runs, 600 *waiting* clients, which send almost nothing, gave p50 ratios of
1.02, 1.15 and 1.08. Each loaded second began right after 600 clients had connected, and three of them do not average
out the disk. The pollers now stay connected, and pause for every other half second. On a shared VM, waiting then gave
1.02, and polling 1.02 and 1.05 (p99: 1.13 and 1.29). A second space with one poller, timed in the same phases, gave 1.04
and 1.05 (p99: 0.94 and 1.19). So what remains at p50 is the pollers' use of the shared cores, and not of the shard. The
p99 needs more runs, with the pollers on other machines.

**Not covered.** A rank that polls with a `stat` of the latest version always finds one, and goes to the shard.
