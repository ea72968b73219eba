#!/usr/bin/python3
"""history8-1: a save that rewrites a large file with 9 changed bytes must appear within 30 s, and so must the client's next save.

The office has a link of 20 Mbit/s and no sequencer. Its gateway downloads all 100 MiB before it stores 9 bytes.
--slow-store: the office has a sequencer and a fast link, the file has 300 MiB, and each request to the store takes 2 s (F10).
--control writes only the 9 bytes, in place.
"""
import sys
import time

from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until

HAS_SLOW_STORE = "--slow-store" in sys.argv
FILE_SIZE = (300 if HAS_SLOW_STORE else 100) * MIB


def run_test(cluster):
    cluster.start_store()
    proxied_nodes = [cluster.add_sequencer(has_proxy=True)] if HAS_SLOW_STORE else []
    paris = cluster.add_gateway("paris", has_proxy=HAS_SLOW_STORE, link_arguments=["--mbit", "1000"])
    london = cluster.add_gateway("london", has_proxy=HAS_SLOW_STORE)
    author, reader = paris.connect("ana"), london.connect("ben")
    content = bytearray(make_content("version 1", FILE_SIZE))
    author.write_file("model.rvt", content)
    paris.drain("120s")
    require_condition(wait_until(lambda: reader.read_file("model.rvt") == content), "london reads version 1")
    if HAS_SLOW_STORE:
        for node in [*proxied_nodes, paris, london]:
            node.proxy.select_fault = lambda request: ("delay", 2)
    else:
        paris.link.stop()
        paris.link.command[-1] = "20"
        paris.link.start()
    time.sleep(5)
    content[:9] = b"version 2"
    if IS_CONTROL:
        author.write_range("model.rvt", content[:9], 0)
    else:
        author.write_file("model.tmp", content)
        author.rename("model.tmp", "model.rvt", replace=True)
    author.write_file("note.txt", make_content("note"))
    save_time = time.monotonic()
    for name, expected in ("note.txt", b"note"), ("model.rvt", b"version 2"):
        require_condition(wait_until(lambda: reader.read_file(name, 0, len(expected)) == expected, 150), f"london reads {name} within 150 s")
        delay = time.monotonic() - save_time
        check_condition(delay <= 30, f"london reads the save of {name} within 30 s", f"{delay:.1f} s")


run_scenario(run_test)
