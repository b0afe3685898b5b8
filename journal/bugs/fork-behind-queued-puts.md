# A fork after a few small asynchronous puts pinned views for ever

Found by an independent tester (a model). An empty space kept 60 of 64 MB on each node, and refused a put.

**Cause.** The notice that shares pins with a child carries a pipe, and could only be sent on an idle socket. Otherwise the parent never released the pins that it held at the fork.

**Fix.** The socket's queue holds descriptors too, so the notice waits in order, ahead of later releases. Since the parent can exit before it has sent the notice,
such a child keeps the socket open as well.

**Cost.** One descriptor per queued notice. Beyond 256 of them, or without a free descriptor, the pins stay until the client closes, as before.

**Test.** `test_fork_behind_queued_puts.py`. Its first case failed without the fix, and the second guards the child's view.
