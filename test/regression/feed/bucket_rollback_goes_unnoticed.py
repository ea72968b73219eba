#!/usr/bin/python3
"""failures-2: the store goes back to an earlier image of its disk while gateways run, and they append beyond the lost batches and stay healthy.

--control restarts the store on its current disk.
"""
import shutil
import signal
import time

from storage_harness import IS_CONTROL, check_condition, get_label, make_content, require_condition, run_scenario, wait_until


def save_files(gateway, label):
    client = gateway.connect()
    for index in range(10):
        client.write_file(f"{label}{index}.dwg", make_content(label, 1500000 if index == 9 else 20000))


def count_batches(cluster):
    def send_listing():
        return cluster.send_store_request("GET", "", {"list-type": "2", "prefix": ".sitefs/feed/"})

    require_condition(wait_until(lambda: send_listing()[0] == 200), "the store answers")
    return send_listing()[1].count(b"<Key>")


def run_test(cluster):
    store, disk, image = cluster.start_store(), f"{cluster.directory}/store", f"{cluster.directory}/image"
    oslo = cluster.add_gateway("oslo")  # It has no sequencer.
    sequencer = cluster.add_sequencer()
    gateways = [cluster.add_gateway("london"), oslo]
    store.stop(signal.SIGTERM)
    shutil.copytree(disk, image)
    store.start()
    for gateway in gateways:
        save_files(gateway, f"lost-{gateway.name}")
        gateway.drain()
    time.sleep(3)  # The time for the feed.
    store.stop(signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(disk)
        shutil.copytree(image, disk)
    time.sleep(4)  # As in any failover, requests fail meanwhile.
    store.start()
    batch_count = count_batches(cluster)
    for gateway in gateways:
        save_files(gateway, f"later-{gateway.name}")
    if not IS_CONTROL:
        is_noticed = wait_until(lambda: all("bucket" in gateway.get_health()[1] for gateway in gateways), 60)
        check_condition(is_noticed, "the `bucket` check fails at every gateway within 60 s", [gateway.get_health() for gateway in gateways])
        time.sleep(10)  # Exceeds the time after which a gateway appends without its sequencer.
        check_condition(count_batches(cluster) == batch_count, f"the feed still has {batch_count} batches", count_batches(cluster))
        for node in [sequencer, *gateways]:
            node.stop(signal.SIGTERM)
        for gateway in gateways:
            result = gateway.run_command("rebuild-index")
            check_condition(result.returncode == 3 and result.stdout.count("lost save: ") == 20, f"rebuild-index at {gateway.name} names the 20 lost saves", result.stdout[-200:])
        for node in [sequencer, *gateways]:
            node.start()
    for gateway in gateways:
        gateway.drain()
    check_condition(wait_until(lambda: all(gateway.get_health()[0] == 200 for gateway in gateways)), "the gateways are healthy")
    paris = cluster.add_gateway("paris").connect()
    for label in (f"later-{gateway.name}" for gateway in gateways):
        labels = {get_label(paris.try_read_file(f"{label}{index}.dwg")) for index in range(10)}
        check_condition(labels == {label}, f"a new gateway reads the saves {label}", labels)


run_scenario(run_test)
