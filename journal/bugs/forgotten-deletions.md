# References to a deleted stream

The map keeps 1,024 deleted streams, after which an old event's acknowledgement reached the successor.
Keeping every deletion grows without bound, and hashing them into buckets ends unrelated subscriptions.
The map now records the epoch of the latest forgotten deletion, and older references are refused. That
alone would refuse all acknowledgements of a long-lived subscription, so each event carries the epoch of
its own delivery.

A subscription had the same fault: when it registered again, its positions applied to the successor and skipped its
first versions. Ending it on a mere suspicion would be a wrong answer for every undeclared stream, and an error
would break them at each election. So its node watches the map, removes the patterns of deleted streams and
advances `start_epoch`, and each poll hands both to the client. Only a registration that is still too old is refused.
