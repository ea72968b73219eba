#!/usr/bin/python3
"""outages2-1: a listing in the first seconds of an outage must not make cached files unreadable for the whole outage.

london read the files 4 days ago, and paris has changed them since. No link is slow. Only the processes' clocks are offset.
--control lists the directory only after the outage has been detected.
"""
import process_clock
from storage_harness import *

NAMES = [f"plan{index}.dwg" for index in range(3)]


def run_test(cluster):
    cluster.start_store()
    sequencer = cluster.add_sequencer()
    paris, london = cluster.add_gateway("paris"), cluster.add_gateway("london", link_arguments=[])
    author, reader = paris.connect("ana"), london.connect("ben")
    for name in NAMES:
        author.write_file(name, make_content("version 1", 100 * KIB))
    paris.drain()
    require_condition(wait_until(lambda: all(get_label(reader.read_file(name)) == "version 1" for name in NAMES)), "london caches version 1")
    nodes = [cluster.store, sequencer, paris, london]
    for node in reversed(nodes):
        node.stop(signal.SIGTERM)
    for node in nodes:
        node.command = [sys.executable, process_clock.__file__, str(4 * 86400), *node.command]
        node.start()
    author, reader = paris.connect("ana"), london.connect("ben")
    for name in NAMES:
        author.read_file(name)
        author.write_file(name, make_content("version 2", 200 * KIB))
    paris.drain()
    time.sleep(35)
    cluster.set_partition(london, True)
    time.sleep(25 if IS_CONTROL else float(os.environ.get("LISTING_DELAY", "2")))
    log_message(reader.list_directory())
    time.sleep(15)
    labels = [get_label(reader.try_read_file(name)) for name in NAMES]
    check_condition(all(label.startswith("version") for label in labels), "the cached files stay readable", labels)


run_scenario(run_test)
