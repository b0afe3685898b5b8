# `up` on a second host hid the running nodes

Found by an independent tester (a model). After `up --nodes` on one login host and `up` on another, clients no
longer found the nodes, and `down` exited with 0 while the data was only in RAM.

**Cause.** A loopback endpoint of another host cannot be probed, so the name counted as unused. The empty
nodes overwrote the contacts and process records, and later left shutdown records.

**Fix.** A node refuses to start, before it writes any file, if its contact is a loopback endpoint of another
host and this host has neither its directory nor another node of the space. A renamed host and moved data
directories still work.

**Cost.** None.

**Test.** `tests/regressions/launch/test_up_on_second_host.py`
