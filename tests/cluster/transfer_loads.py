"""Traffic and link faults for tests of transfers. The calling thread must be on the router."""

import concurrent.futures
import contextlib
import threading
import time

from harness import capture_error, run_program


def measure_call(function, *arguments, **options):
    """Return the seconds that the call took, and None or a description of its rostrum.Error."""
    start_time = time.monotonic()
    error = capture_error(function, *arguments, **options)
    return time.monotonic() - start_time, error


def replace_rules(*rules, sets=()):
    """Replace the nftables rules for the packets that the router sends or forwards."""
    chain = ["chain faults { type filter hook postrouting priority 0;", *rules, "}"]
    body = "\n".join([*sets, *chain])
    script = f"table ip faults\ndelete table ip faults\ntable ip faults {{\n{body}\n}}\n"
    run_program("nft", "-f", "-", input=script)


def match_path(source, destination):
    return f"ip saddr {source.options['listen']} ip daddr {destination.options['listen']}"


def use_ethernet_packets(network, hosts):
    """Make `hosts` send single packets of 1,500 bytes, as on a wire, instead of 64 KiB bursts."""
    for host in hosts:
        with network.enter_host(host):
            run_program("ip", "link", "set", "eth0", "mtu", 1500, "gso_max_segs", 1)


@contextlib.contextmanager
def consume_events(network, node, subscription):
    """Acknowledge the events of `subscription` in the background, on the host of `node`."""
    should_stop = threading.Event()

    def consume():
        with network.enter_host(node):
            while not should_stop.is_set():
                if event := subscription.poll(timeout=0.2):
                    event.ack()

    thread = threading.Thread(target=consume)
    thread.start()
    try:
        yield
    finally:
        should_stop.set()
        thread.join()


@contextlib.contextmanager
def run_producers(network, nodes, producer_count, object_bytes):
    """Put to snapshot/other0, snapshot/other1, ... from `nodes`, as fast as the links allow."""
    should_stop = threading.Event()

    def put_repeatedly(index):
        node = nodes[index % len(nodes)]
        with network.enter_host(node):
            client = node.connect()
            while not should_stop.is_set():
                client.put(f"snapshot/other{index}", bytes(object_bytes))

    with concurrent.futures.ThreadPoolExecutor(max(producer_count, 1)) as pool:
        futures = [pool.submit(put_repeatedly, index) for index in range(producer_count)]
        try:
            time.sleep(2)
            yield
        finally:
            should_stop.set()
    for future in futures:
        future.result()
