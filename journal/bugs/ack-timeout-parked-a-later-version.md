# `ack_timeout` parked a name's last held version too

Found by an independent tester (a model). A member hung with six versions of one name, and versions 1 and 6 were parked.

**Cause.** The release of an event with a returned successor waits for the shard's check. The last version has none, so its timer
released it first.

**Wrong guess.** That a release which needs no check of its own can go ahead at once.

**Fix.** It waits behind the pending release of an earlier version, and failed checks keep their order. Clearing its `may_park` instead would
allow a delivery too many if the earlier version turns out to be acknowledged.

**Cost.** One more entry in a check that is already under way.

**Test.** `test_ack_timeout_parks_a_later_version_too.py`.
