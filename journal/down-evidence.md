# What lets `down` report success

## The problem

`down` inferred success from the absence of processes and errors. It printed "Stopped" on a host without
the fast network, without process records, in another PID namespace, and after its coordinator died.

## The rule

A node has flushed if it replied to the stop request, which it does after it stops claiming and syncs
again, or if its shutdown record exists. The first flush is no proof: without a controller, commits
continue after it. The stop request names the process, so a delayed one cannot stop a successor.

For the nodes without proof there were three options.

| Option | Verdict |
| --- | --- |
| Fail unless every node has flushed | Every long job has dead nodes, so users would learn to ignore the error. |
| Let the controller declare them dead, and count lost versions | Exact, but a `down` during a partial resume would report flushed versions as lost. Not built. |
| Accept as many domains as every stream tolerates, if all shards report full protection | Chosen. It uses the counters of `status`. It can fail needlessly when a node is silent during a repair. |

A wrong guess: shutdown records for all contact files seemed to be enough. Without a shared filesystem,
a host has the contact of only its own node. The process record therefore has the member count.

## The tree

Requests to all nodes go through relays with 64 children. Hedging the relayed call would make every
member of a subtree a relay whenever one leaf is silent, so a probe selects the relay, and the call is
sent once. A flush can take minutes, so it is polled with short calls. In a test with 200 processes, the
node that serves `status` stays below 140 peers, overlay included.

Leaders still answer every node directly, so this does not remove the need for a larger neighbor table
on a busy space in one subnet.
