"""The `epoch` of a listing is valid before its first version is taken."""


def read_recreated_stream(start_cluster, convert_listing):
    client = start_cluster(3).connect()
    client.put("sample/0", b"old")
    client.delete_stream("sample")
    client.put("sample/0", b"new")
    listing = client.list_versions("sample/*")
    results = client.get_many(convert_listing(listing), epoch=listing.epoch, return_errors=True)
    return [repr(result) if isinstance(result, Exception) else result.data for result in results]


def test_listing_and_its_epoch_read_the_listed_versions(start_cluster):
    assert read_recreated_stream(start_cluster, iter) == [b"new"]
