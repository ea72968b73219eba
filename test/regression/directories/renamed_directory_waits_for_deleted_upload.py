#!/usr/bin/python3
"""tree4-6: a directory that one office has renamed disappears there for as long as another office uploads a large, deleted save.

That office has edited a file, deleted the directory and made it again. Its removal now passes the upload, but its restore waits behind it.
Its link sends 4 Mbit/s. --control does not make the directory again.
"""
import contextlib
import threading
import time

from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until

FRESHNESS_SECONDS = 45
UPLINK_BYTES_PER_SECOND, LARGE_FILE_BYTES = 500_000, 48 << 20


def limit_uplink(proxy):
    """Paces the requests of all later connections together."""
    link_lock = threading.Lock()

    def forward_bytes(source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                if is_request:
                    with link_lock:
                        time.sleep(len(data) / UPLINK_BYTES_PER_SECOND)
                destination.sendall(data)
        proxy.close_sockets([source, destination])

    proxy.forward_bytes = forward_bytes
    proxy.close_sockets(list(proxy.sockets))


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ana.make_directory("current")
    for name in "model.rvt", "notes.txt":
        ana.write_file(f"current/{name}", make_content(name))
    london.drain_saves()
    require(wait_until(lambda: ben.read_file("current/notes.txt") and ben.read_file("current/model.rvt")), "paris reads both files")
    paris.proxy.set_online(False)
    ben.rename("current", "issued")
    limit_uplink(london.proxy)
    ana.write_file("current/model.rvt", make_content("large edit", LARGE_FILE_BYTES))
    ana.delete_tree("current")
    if not IS_CONTROL:
        ana.make_directory("next")
        ana.write_file("next/notes.txt", make_content("new notes"))
        ana.rename("next", "current")
    time.sleep(10)
    paris.proxy.set_online(True)
    paris.drain_saves()
    time.sleep(FRESHNESS_SECONDS)
    paris.run_command("conflicts")
    labels = {name: get_label(ben.try_read_file(f"issued/{name}")) for name in ("model.rvt", "notes.txt")}
    check_equal(labels, {name: name for name in labels}, f"the files of issued at paris, {FRESHNESS_SECONDS} s after its rename was stored")


run_scenario(run_test)
