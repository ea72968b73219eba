#!/usr/bin/python3
"""leads-clock: Ana loads a file, and Bob saves it. The gateway's clock is 31 days ahead during Ana's stale save.

Bob's edit must get a conflict copy (C28). --control sets the clock 29 days ahead.
"""
from clock_harness import start_with_clock_offset
from pairlib import IS_CONTROL, check, drain_gateway, make_content, read_labels, run_scenario
from process_clock import set_clock_offset

PATH, OFFSET_SECONDS = "plan.dwg", (29 if IS_CONTROL else 31) * 86400


def run_test(cluster):
    gateway = start_with_clock_offset(cluster, "oslo", 0)
    ana, bob = gateway.connect("ana"), gateway.connect("bob")
    bob.write_file(PATH, make_content("base"))
    ana.read_file(PATH)
    bob.write_file(PATH, make_content("bob"))
    drain_gateway(gateway)
    set_clock_offset(gateway.process.pid, OFFSET_SECONDS)
    ana.write_file(PATH, make_content("ana"))
    set_clock_offset(gateway.process.pid, 0)
    drain_gateway(gateway)
    labels = read_labels(gateway.connect())
    check("bob" in labels.values(), "Bob's edit has a name", (labels, gateway.run_command("conflicts").stdout))


run_scenario(run_test)
