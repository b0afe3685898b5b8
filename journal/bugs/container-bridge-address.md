# A node advertised the address of an empty `docker0`

**Cause.** Only an IPv4 default route ranked the interfaces. Without one, IPv4 beat IPv6 and the first interface won, even a bridge
without a carrier.

**Fix.** The order is now: a carrier, the default route of either family, not a bridge or dummy, not link-local, IPv4. A bridge with a
running container has a carrier, so the driver's name is checked too.

**Test.** `tests/regressions/network/test_default_address.py`, and `ListenAddressTest`.
