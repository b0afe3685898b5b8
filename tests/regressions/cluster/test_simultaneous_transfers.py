"""Many simultaneous puts or gets on one slow link all finish."""

import concurrent.futures

from network_faults import remove_last_node, set_link_rate

TIMEOUT_SECONDS = 120


def test_simultaneous_puts_commit(create_cluster, shape_network):
    cluster = create_cluster(6, rack_count=6, ram="192MB", disk="1GB")
    node = cluster.nodes[0]
    node.options["ram"] = "1GB"
    network = shape_network(cluster, link_rate=25_000_000)
    cluster.start()
    payload = bytes(8_000_000)
    with network.enter_host(node):
        client = node.connect()
        futures = [
            client.put_async(f"snapshot/{index}", payload, timeout=TIMEOUT_SECONDS)
            for index in range(64)
        ]
        for future in futures:
            future.result()


def test_simultaneous_gets_finish(create_cluster, shape_network):
    object_count = 200
    cluster = create_cluster(7, rack_count=6, ram="128MB", disk="1GB", local_spill_only=True)
    network = shape_network(cluster)
    reader = remove_last_node(cluster)
    producers = [network.connect(node) for node in cluster.start().nodes]
    for index in range(object_count):
        producers[index % len(producers)].put(f"frame/{index}", bytes(10**6))
    cluster.nodes.append(reader)
    reader.options["ram"] = "512MB"
    reader.start()
    set_link_rate(network, cluster.nodes, 10_000_000)

    with network.enter_host(reader), concurrent.futures.ThreadPoolExecutor(object_count) as pool:
        clients = [reader.connect() for _ in range(object_count)]
        futures = [
            pool.submit(client.get, f"frame/{index}", timeout=TIMEOUT_SECONDS)
            for index, client in enumerate(clients)
        ]
        for future in futures:
            future.result()
