# Half of the gets over TCP timed out on a holder that `status` named as degraded

Found by an independent tester (a model). One holder's link fell from 100 to 8 MB/s, and the other needed 1.5 s.

**Cause.** A node listed the holders in random order, and a client leaves one only at an error or a silence.

**Fix.** Degraded holders come last. A download that begins before the holder is degraded still stays with it.

**Wrong guess.** The first fix also moved the client's own node last, so a client on a degraded host read through the slow link instead of from the local copy.
An independent tester (a model) found that. The client's node now stays first, which is slow only for a client on another host that has chosen the degraded node.

**Tests.** `test_tcp_get_waits_for_a_degraded_holder.py`, `test_tcp_get_skips_the_local_copy_of_a_degraded_node.py`.
