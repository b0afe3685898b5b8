# A checkpoint's pins blocked puts, or failed it needlessly

Found by an independent tester (a model). A hung target blocked durable puts; the default limit was 0 B in a half-empty
space; omitted streams were pinned.

**Cause.** The limit added RAM to disk and used the space's replica count for every stream. A cut did not know the
selected streams.

**Fix.** The limit follows the replicas in the cut, and durable streams have their own for the disk. A cut pins only its
streams. Pins can still fill one node, so they also end after 15 s without progress while a node refuses puts; no test
covers that rule.

**Cost.** In a full space, copying one object for over 15 s needs `--max-pinned`.

**Test.** `test_hung_checkpoint_target.py`, `test_default_pin_limit.py`, `test_pins_of_omitted_streams.py`.
