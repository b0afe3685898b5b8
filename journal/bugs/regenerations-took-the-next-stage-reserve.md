# Regenerations took the next stage's reserve

Found by an independent tester (a model). A node of a space full of outputs with lineage died. A viewer, or the consumer's own
read-ahead, then had versions regenerated until nothing was free. The consumer could not put its first output, and acknowledged 0 of 165.

**Cause.** An awaited regeneration [takes the whole reserve before it evicts](eviction-across-recipes.md), and a put evicted nothing.

**Options.** Evicting first again would bring back the loss of versions that would have fitted. [Reservations](../reserved-replicas.md) alone
made the tester's scripts pass, but not a failure in which the workers restart too: repairs then fill the nodes first.

**Fix.** A node remembers the copies that it has admitted into its reserve. When it refuses a put for which that reserve exists (a stream
that fits in it, or a lagging name), it asks their shards to evict them, newest first. The shard makes its usual checks of readers,
workers and inputs. A blocked producer of the large stream evicts nothing.

**Cost.** An evicted version needs a worker again. Copies whose workers have closed stay, and so do those of a node that has restarted since.

**Test.** `test_next_stage_puts_after_a_reader_has_run_ahead` in `test_reserved_replicas.py`. Both cases failed before the change, and the one
whose workers fail still did with reservations alone.
