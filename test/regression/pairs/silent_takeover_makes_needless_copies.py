#!/usr/bin/python3
"""For 10 minutes after a takeover from a silent primary, replacing a file without reading it makes a conflict copy, as after a lost disk (C29, C36).

--control stops the primary in order instead of pausing it.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    paths, author = [f"sheet{index}.pdf" for index in range(3)], primary.connect("ana")
    for path in paths:
        author.write_file(path, make_content("first export"))
    drain_gateway(primary)
    primary.stop() if IS_CONTROL else primary.process.send_signal(signal.SIGSTOP)
    standby.wait_for_share()
    time.sleep(35)  # C29 allows a copy of a version that is under 30 s old.
    client = standby.connect("bob")
    for path in paths:
        client.write_file(path, make_content("second export"))
    drain_gateway(standby)
    labels = read_labels(client)
    check(labels == dict.fromkeys(paths, "second export"), "the second export makes no conflict copy", labels)


run_scenario(run_test)
