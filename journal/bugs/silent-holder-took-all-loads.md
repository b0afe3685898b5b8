# One unreachable holder took all of a TCP subscription's loads

Found by an independent tester (a model). A name on a reachable holder waited behind every download from a
holder that the client could not reach.

**Cause.** A subscription ran 16 background loads, in the order of the events, and
waited 50 ms for the first bytes of each.

**Fix.** Each source node can have one load beyond that limit. That alone changed nothing: with 1,000
stalled names, the event took 49 s. So the subscription also does not wait for a load whose source has a stalled one.

**Cost.** Up to one more thread per source node.

**Test.** `test_silent_client_links.py`, `test_unreachable_holder_delays_no_other_name_of_a_tcp_subscription`.
