# A partial read was forwarded to an unreachable holder

With the links from a reader's node to all holders cut, `get(selection=)` took 2 s to over 60 s, and `test_selection_crosses_cut_links_to_all_holders` once timed out. The node chose a
forwarder among the peers without a pending request. Once the connections to the holders had broken, requests to them failed at once, so the holders were candidates again. Half of the pieces
failed, and the client repeats a whole selection if one piece fails. 9 of 24 reads exceeded 15 s.

A holder of a missing piece is now the last choice as a forwarder. 24 of 24 reads then took 2 to 4 s.
