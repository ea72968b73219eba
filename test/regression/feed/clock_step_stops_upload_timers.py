#!/usr/bin/python3
"""core2-6: if a gateway's clock is set back during a save by temporary file, the uploader's timers stop for as long as the step (B2, C40).

--control: the clock is not set back.
"""
from clock_harness import *

SHEET_NAMES = [f"first/sheet{number}.dwg" for number in range(8)]


def run_test(cluster):
    london, paris = start_with_clock_offset(cluster, "london", 0), cluster.start_single("paris")
    ana, bob, viewer = london.connect("ana"), london.connect("bob"), paris.connect("mallory")
    for directory in "first", "second", "third":
        ana.make_directory(directory)
        ana.write_file(f"{directory}/plan.dwg", make_content("version 1"))
    for name in SHEET_NAMES:
        ana.write_file(name, make_content("obsolete"))
    drain_gateway(london)

    ana.write_file("first/new.tmp", make_content("version 2"))
    ana.delete("first/plan.dwg")
    time.sleep(0.2)
    for name in SHEET_NAMES:
        bob.delete(name)
    time.sleep(0.2)
    process_clock.set_clock_offset(london.process.pid, 0 if IS_CONTROL else -3600)
    ana.rename("first/new.tmp", "first/plan.dwg")
    time.sleep(14)  # The timers from before the step are due.

    bob.delete("second/plan.dwg")
    bob.write_file("third/E2024002", make_content("after the step"))
    expected = {"first/": None, "first/plan.dwg": "version 2", "second/": None, "third/": None,
                "third/plan.dwg": "version 1", "third/E2024002": "after the step"}
    check(wait_until(lambda: read_labels(viewer) == expected, 40, 0.5), "paris shows every change within 40 s", read_labels(viewer))
    check(london.log_command("drain", "--timeout", "10s").returncode == 0, "london drains")


run_scenario(run_test)
