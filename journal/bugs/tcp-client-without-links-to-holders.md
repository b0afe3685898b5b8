# A TCP client that reached no holder could not read

Found by an independent tester (a model). Gets timed out although the client's node reached the holder.

**Cause.** The node only named the holders.

**Fix.** After three failed attempts of a get, or two of a subscription, the node fetches a copy and names
itself first.

**Cost.** Each such read takes seconds, and the node needs free RAM for the object.

**Test.** `test_tcp_client_without_links_to_holders.py`.
