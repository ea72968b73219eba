#!/usr/bin/python3
"""The store stalls for 4.5 s. An uncached read fails, although it may take 5 s even in an outage.

--control stalls the store for 0.5 s.
"""
from storage_harness import *

# A stall of the machine before a read shortens the store's stall, so one read that succeeds proves nothing.
NAMES = [f"model{index}.rvt" for index in range(3)]


def run_test(cluster):
    cluster.start_store()
    paris = cluster.add_gateway("paris")
    for name in NAMES:
        paris.connect().write_file(name, make_content(name, 2 * MIB))
    paris.drain()
    reader = cluster.add_gateway("london").connect("ben")
    require_condition(wait_until(lambda: set(NAMES) <= set(reader.list_directory())), "london lists the files")
    for name in NAMES:
        cluster.store.process.send_signal(signal.SIGSTOP)
        resumption = threading.Timer(0.5 if IS_CONTROL else 4.5, cluster.store.process.send_signal, [signal.SIGCONT])
        resumption.start()
        log_message("the store is paused")
        actual = reader.try_read_file(name)
        resumption.join()
        if not check_condition(actual == make_content(name, 2 * MIB), "the read succeeds", get_label(actual)):
            return


run_scenario(run_test)
