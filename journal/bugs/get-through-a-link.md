# A failed `get -o LINK` destroyed the previous file

Found by an independent tester (a model). On a full disk, the target of the link was left with a part of the
new version.

**Cause.** A link was treated like a device, and written in place.

**Fix.** `get` follows links and replaces the target by a rename. Links in `/proc`, such as `/dev/stdout`, are
still written in place.

**Cost.** None.

**Test.** `tests/regressions/launch/test_get_through_link.py`
