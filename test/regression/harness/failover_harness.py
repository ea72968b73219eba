"""A failover to an older copy of the store, in which no request fails."""
import http.client
import re
import shutil
import signal
import time

from storage_harness import StoreProxyHandler, make_content, require_condition, wait_until

LOST_NAMES, LATER_NAMES = [f"lost{index}.dwg" for index in range(10)], [f"later{index}.dwg" for index in range(5)]
forward_request = StoreProxyHandler.forward_request


def forward_to_current_store(handler):
    handler.rfile.peek(1)
    if handler.upstream.port != handler.server.store_port:
        handler.upstream.close()
        handler.upstream = http.client.HTTPConnection("127.0.0.1", handler.server.store_port, timeout=60)
    return forward_request(handler)


StoreProxyHandler.forward_request = forward_to_current_store


def list_keys(cluster, prefixes=("feed/", "feed-segments/", "inbox/", "sites/")):
    def send_listing(prefix):
        return cluster.send_store_request("GET", "", {"list-type": "2", "prefix": ".sitefs/" + prefix})

    require_condition(wait_until(lambda: send_listing("feed/")[0] == 200), "the store answers")
    return {key for prefix in prefixes for key in re.findall(r"<Key>(.*?)</Key>", send_listing(prefix)[1].decode())}


def save_files(gateway, names):
    client = gateway.connect()
    for name in names:
        client.write_file(name, make_content(name))
        gateway.drain()


def append_beyond_gap(cluster, gateway, sequencer):
    """Stores LOST_NAMES only in cluster.store, replaces that with its copy, and saves LATER_NAMES. Returns the keys that the copy began with."""
    original = cluster.store
    save_files(gateway, ["first.dwg"])
    original.process.send_signal(signal.SIGSTOP), time.sleep(0.3)
    shutil.copytree(f"{cluster.directory}/store", f"{cluster.directory}/image")
    original.process.send_signal(signal.SIGCONT)
    cluster.start_store(name="image", creates_volume=False)
    keys = list_keys(cluster)
    save_files(gateway, LOST_NAMES)
    # A periodic check would race the first append, so reads of the feed wait for the end of the saves.
    is_saving = True

    def delay_feed_reads(request):
        wait_until(lambda: not is_saving or request.method != "GET" or not re.search(r"feed(/|%2F)", request.target), 120)

    for node in gateway, sequencer:
        node.proxy.select_fault = delay_feed_reads
    for node in gateway, sequencer:
        node.proxy.store_port = cluster.store.port
    client = gateway.connect()
    for name in LATER_NAMES:
        client.write_file(name, make_content(name))
    require_condition(wait_until(lambda: len(list_keys(cluster, ["feed/"]) - keys) >= 2, 30), "two batches are appended beyond the gap")
    is_saving = False
    require_condition(wait_until(lambda: "bucket" in gateway.get_health()[1], 60), "the bucket check fails")
    return keys
