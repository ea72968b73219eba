#!/usr/bin/python3
"""operator2-7: of 2,100 saves of one day, the oldest are in neither .sitefs-versions nor Previous Versions (O20).

--control: 100 saves.
"""
from operator_harness import IS_CONTROL, check_equal, get_labels, run_scenario

SAVE_COUNT = 100 if IS_CONTROL else 2100


def run_test(cluster):
    alice = cluster.connect(0)
    for index in range(SAVE_COUNT):
        alice.write_file("log.txt", b"%d\n" % index)
        cluster.drain(0, delay=0)
    labels = set(get_labels(alice.read_tree(".sitefs-versions/log.txt")).values())
    labels |= {alice.read_label("log.txt", as_of) for as_of in alice.list_snapshot_times("log.txt")}
    check_equal(len({str(index) for index in range(SAVE_COUNT - 1)} - labels), 0, "number of replaced saves that alice cannot open")


run_scenario(run_test, "--sites", "1", "--no-delay")
