# Reads under overload

**Problem.** Five bugs had one cause: a read outlived its caller, and nothing bounded the reads of a holder. Callers timed out and repeated, so more load gave fewer
useful replies: 195 events for 18,000 disk reads, or 7.4 GB of gathered bytes. The simulated disk delayed each job by itself, so no test could saturate it.

**Design.**

| Part | Rule |
| --- | --- |
| Cancellation | A read's handler ends with its call or its connection. Only message types that change nothing opt in. |
| Timeouts | A caller waits while the holder confirms, every half of `failure_timeout`, that this very call is running. |
| Hedges | A holder with a queue refuses them. The caller sends a refused hedge again later, and as a plain read once the other has failed. |
| Disk buffers | Writes, loads, gets, prefetches and repair each have their own pool. The disk's queue interleaves them, so no class starves and no priority is needed. |
| Memory | A selection takes its bytes from a budget, in order, and keeps them until they have left the process. |

**Options that were only reasoned about.**

- Sending the deadline and dropping expired reads: a FIFO then serves those that are about to expire.
- No timeout while the failure detector trusts the holder: it does not notice a cut between only these two nodes, or a lost reply. A probe of the link alone misses the latter.
- Cancellation without refusing hedges: the faster holder removes the head of the slower one's queue, so both end up reading the same objects.
- Releasing the budget after the gather: the bytes then collect in the sockets' queues.
- Holding it without a limit: a few paused clients would block a holder. So a lease expires, and memory is bounded only while readers take about 16 MB/s from a holder in all.
  Below that, replies are bounded by the readers' own budgets.

**Measured,** once each on a busy machine. 150 readers of 67 MB each finish in under 4 s with the cluster's start, under an address limit of 2 GB. The repair of 20,000
versions from two disks with 200 reads a second takes about 53 s, where the disks need 50 s. `ReadOverloadTest` offers up to 50 times what the disks read in a
`failure_timeout`, and requires half of their rate as useful replies.

**Open.** The chunk reads of bulk transfers cannot be cancelled; each connection has one. The local reads of `get_many` are bounded for each client only.
