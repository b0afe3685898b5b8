# Readers without free RAM saturated the holders

Found by an independent tester (a model). In a space that a backlog had filled, 32 nodes read one 12 MB object
over 4 MB/s links. Every get timed out at 30 s, after the holders had sent 20 copies.

**Cause.** A node relayed only a whole copy in its arena. Without one, its client read from the holders, and
started again after a stall.

**Fix.** The object is divided into up to 32 segments. Each is an ordinary cache copy on a node that all
readers derive from the map, and the clients download them in random order. Slow or failed relays are
replaced, and a download keeps its chunks while it progresses. After two failed attempts the relays also serve
a client that reaches no holder. Two designs were rejected without being built: a copy outside the arena
breaks the node's memory budget, and a sliding window serves only readers that start together.

**Cost.** A download of 2 MiB or more over TCP makes one more request to its node and to the tracker. Segments
evict other cache copies, also on nodes that do not read. With 22 readers the gets took 7.5 s where one link
needs 3 s, and the holders sent 3.6 copies; with one relay at a hundredth of the rate, 9.3 s and 4.4 copies
(one run each). Objects beyond about four arenas are still read from their holders in a full space.

**Test.** `test_fan_in_without_free_ram.py`, and `test_get_on_a_node_that_reaches_no_holder` with 40 MB.
