# References to a deleted stream

The map keeps 1,024 deleted streams, after which an old event's acknowledgement reached the successor.
Keeping every deletion grows without bound, and hashing them into buckets ends unrelated subscriptions.
The map now records the epoch of the latest forgotten deletion, and older references are refused. That
alone would refuse all acknowledgements of a long-lived subscription, so each event carries the epoch of
its own delivery.
