#!/usr/bin/python3
"""tools2-7: after a rename, the versions of a file with 2,020 saves omit the oldest and have no subdirectory `older` (O20).

--control: the file is not renamed.
"""
from operator_harness import IS_CONTROL, check_equal, get_labels, run_scenario

SAVE_COUNT = 2020


def run_test(cluster):
    alice, name = cluster.connect(0), "log.txt" if IS_CONTROL else "renamed.txt"
    for index in range(SAVE_COUNT):
        alice.write_file("log.txt", b"%d\n" % index)
        cluster.drain(0, delay=0)
    if not IS_CONTROL:
        alice.rename("log.txt", name)
    cluster.drain()
    labels = set(get_labels(alice.read_tree(f".sitefs-versions/{name}")).values())
    check_equal(len({str(index) for index in range(SAVE_COUNT - 1)} - labels), 0, f"number of replaced saves that the versions of {name} omit")


run_scenario(run_test, "--sites", "1", "--no-delay")
