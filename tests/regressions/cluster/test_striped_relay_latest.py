"""With `striped_relay`, a get of the latest version finishes although versions retire quickly."""

import concurrent.futures
import re
import threading

import pytest

from payloads import MIB
from restarts import resume_space

pytestmark = pytest.mark.tmpfs

PUT_INTERVAL = 0.03


def test_get_of_latest_returns_a_version(create_cluster):
    cluster = create_cluster(5)
    cluster.run_cli("create", "--failure-domain=node")
    settings_path = cluster.space / "settings.toml"
    settings = re.sub(r"(?m)^striped_relay.*$", "", settings_path.read_text())
    settings_path.write_text(f"{settings}\nstriped_relay = true\n")
    resume_space(cluster)
    producer = cluster.connect("n0")
    # With one replica the reader's node is never a holder, as in a large space.
    producer.create_stream("model", keep_last=1, tolerated_failures=0)
    model = bytes(4 * MIB)
    producer.put("model/0", model)
    stop_event = threading.Event()

    def put_versions():
        while not stop_event.wait(PUT_INTERVAL):
            producer.put("model/0", model)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(put_versions)
        try:
            reader = cluster.connect("n4")
            version = 1
            for _ in range(10):
                result = reader.get("model/0", newer_than=version, wait=True, timeout=60)
                assert result.data == model
                version = result.version
        finally:
            stop_event.set()
