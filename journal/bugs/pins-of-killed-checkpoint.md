# A killed checkpoint's pins stayed while another one hung

Found by an independent tester (a model). 120 MB of retired replicas stayed after the expiry of their cut.

**Cause.** Pins were released in order of commit time, up to the first that any cut still needed.

**Fix.** Each stream has its own order, and the release skips the range that a cut pins.

**Cost.** Each renewal visits every stream that has pins.

**Test.** `test_pins_of_killed_checkpoint_outlive_it.py`.
