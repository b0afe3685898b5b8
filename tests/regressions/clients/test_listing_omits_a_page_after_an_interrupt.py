"""After Ctrl-C or a signal handler's exception, `list_versions` silently omits up to a page.

Trigger: a signal whose handler raises, such as SIGINT or an alarm, arrives while a page is fetched.
The program then continues the iterator.

Cause: GetNextPage (python/native/batches.cc) advances the native iterator, and then exports the
page. Python runs the pending handler in the first function that the export calls, Replica.__init__,
and the page is dropped. The handler can also run before `extend` in VersionListing.__next__
(python/rostrum/_version_listing.py).
"""

import pytest

from client_programs import run_script

VERSION_COUNT = 3000

SCRIPT = """
    import json, signal, sys
    import rostrum

    arguments = json.loads(sys.argv[1])
    client = rostrum.connect(node="n0")
    for index in range(arguments["version_count"]):
        client.put_async(f"{arguments['stream']}/{index}", b"")
    client.flush()

    handler = signal.default_int_handler if arguments["handler_raises"] else lambda *_: None
    signal.signal(signal.SIGALRM, handler)
    counts = []
    for _ in range(5):
        listing, infos = client.list_versions(arguments["stream"] + "/*"), []
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.001)
            infos.extend(listing)
            signal.setitimer(signal.ITIMER_REAL, 0)
        except KeyboardInterrupt:
            infos.extend(listing)
        counts.append(len(infos))
    print(json.dumps(counts))
"""


def check_listing(cluster, stream, handler_raises):
    counts = run_script(
        cluster, SCRIPT, stream=stream, version_count=VERSION_COUNT, handler_raises=handler_raises
    )
    # The exception can also hit the caller, after it has received one version.
    assert min(counts) >= VERSION_COUNT - 1, f"listed {counts} of {VERSION_COUNT} versions"


@pytest.mark.xfail(strict=False)
def test_listing_continues_at_the_same_version(shared_cluster, stream):
    check_listing(shared_cluster, stream, handler_raises=True)
