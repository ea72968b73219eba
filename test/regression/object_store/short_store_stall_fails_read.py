#!/usr/bin/python3
"""The store stalls for 4.5 s. An uncached read fails, although it may take 5 s even in an outage.

--control stalls the store for 0.5 s.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    paris, content = cluster.add_gateway("paris"), make_content("model", 2 * MIB)
    paris.connect().write_file("model.rvt", content)
    paris.drain()
    reader = cluster.add_gateway("london").connect("ben")
    require_condition(wait_until(lambda: "model.rvt" in reader.list_directory()), "london lists the file")
    cluster.store.process.send_signal(signal.SIGSTOP)
    threading.Timer(0.5 if IS_CONTROL else 4.5, cluster.store.process.send_signal, [signal.SIGCONT]).start()
    log_message("the store is paused")
    actual = reader.try_read_file("model.rvt")
    check_condition(actual == content, "the read succeeds", get_label(actual))


run_scenario(run_test)
