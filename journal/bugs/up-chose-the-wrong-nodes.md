# `up` gave the hosts to empty or replaced nodes

Found by an independent tester (a model). One node that had missed `down` made `up` start new nodes, which then kept the hosts in every
later `up`. After SIGKILL, a node that had been replaced got a host, and a live one did not.

**Cause.** Any answer counted as a running space, and the nodes were ranked by the modification times of their process records.

**Fix.** A space runs only if its controller answers. The ranking comes from [`members.json`](../records-name-their-process.md).

**Cost.** The controller's leader writes one file after joins and deaths, at most every 0.4 s.

**Test.** `tests/regressions/launch/test_empty_nodes_displace_the_nodes_with_the_data.py`, `test_dead_node_takes_the_host_of_a_live_one.py`
