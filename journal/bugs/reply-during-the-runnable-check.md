# A client left a node that had just answered

`SilentNodeTest.TheClientWaitsForALocalNodeThatIsRunnable` failed once at a load average of 100, after 664 ms, which is when its busy node
becomes idle. The client read its socket, found nothing, and then asked `/proc` whether the node was runnable. A node that replied and went to
sleep in between looked frozen. With a pause of 700 ms inserted there, the test failed 5 of 5 times; a pause of 100 ms missed the moment.

The client now polls the socket again after that check. With the same pause, 5 of 5 runs pass.
