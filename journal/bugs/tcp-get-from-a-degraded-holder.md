# Half of the gets over TCP timed out on a holder that `status` named as degraded

Found by an independent tester (a model). One holder's link fell from 100 to 8 MB/s, and the other needed 1.5 s.

**Cause.** A node listed the holders in random order, and a client leaves one only at an error or a silence.

**Fix.** Degraded holders come last. A download that begins before the holder is degraded still stays with it.

**Test.** `test_tcp_get_waits_for_a_degraded_holder.py`.
