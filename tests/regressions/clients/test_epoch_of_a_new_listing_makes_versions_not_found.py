"""`get_many(listing, epoch=listing.epoch)` reports live versions as not found.

Trigger: the stream was deleted and created again before the listing, as by a repeated script.

Cause: VersionListing.epoch (python/rostrum/_version_listing.py) is 0 until the first page has
arrived, and every deletion follows epoch 0.
"""

import pytest


def read_recreated_stream(start_cluster, convert_listing):
    client = start_cluster(3).connect()
    client.put("sample/0", b"old")
    client.delete_stream("sample")
    client.put("sample/0", b"new")
    listing = client.list_versions("sample/*")
    results = client.get_many(convert_listing(listing), epoch=listing.epoch, return_errors=True)
    return [repr(result) if isinstance(result, Exception) else result.data for result in results]


@pytest.mark.xfail(strict=False)
def test_listing_and_its_epoch_read_the_listed_versions(start_cluster):
    assert read_recreated_stream(start_cluster, iter) == [b"new"]
