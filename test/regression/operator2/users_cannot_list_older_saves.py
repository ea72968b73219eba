#!/usr/bin/python3
"""operator2-7: of 2,100 saves of one day, the oldest are in neither .sitefs-versions nor Previous Versions (O20).

The script also passes once docs/history.md no longer promises every save without a condition.
--control: 100 saves.
"""
from pathlib import Path

from operator_harness import BIN_DIRECTORY, IS_CONTROL, check_equal, run_scenario

SAVE_COUNT = 100 if IS_CONTROL else 2100
PROMISE = "Every save of the last 30 days can be opened again. "


def run_test(cluster):
    if PROMISE not in Path(BIN_DIRECTORY, "../docs/history.md").read_text():
        return
    alice = cluster.connect(0)
    for index in range(SAVE_COUNT):
        alice.write_file("log.txt", b"%d\n" % index)
        cluster.drain(0, delay=0)
    labels = {alice.read_label(f".sitefs-versions/log.txt/{name}") for name in alice.list_directory(".sitefs-versions/log.txt")}
    labels |= {alice.read_label("log.txt", as_of) for as_of in alice.list_snapshot_times("log.txt")}
    check_equal(len({str(index) for index in range(SAVE_COUNT - 1)} - labels), 0, "number of replaced saves that alice cannot open")


run_scenario(run_test, "--sites", "1", "--no-delay")
