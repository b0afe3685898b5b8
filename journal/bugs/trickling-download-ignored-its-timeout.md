# A get over TCP with a timeout of 1 s returned after 11 s

Found by an independent tester (a model), on a link of 100 kB/s.

**Cause.** The deadline, Ctrl-C and the read lease were checked after a whole chunk, or after 50 ms without a byte. Bytes that trickle in, and keepalives, gave neither.

**Fix.** Blocking sends and receives also run the check every 50 ms while they progress, and a download does at each keepalive. That check does not ping the
node, since a ping would queue behind the chunks. It costs one clock read for each call and each wait.

**Test.** `test_tcp_get_ignores_its_timeout_on_a_slow_link.py`.
