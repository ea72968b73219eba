#!/usr/bin/python3
"""core2-3: a gateway starts 22 s after the time of a restore, with a clock that is 4 minutes behind and later corrected.

No status near that time shows the error, so `restore --user` leaves a file encrypted and reports success (C40). --control: the clocks agree.
"""
import datetime
import time

from clock_harness import start_with_clock_offset, wait_for_size
from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london = cluster.start_single("london")
    london.connect("ana").write_file("site.dwg", make_content("original"))
    drain_gateway(london)
    time.sleep(2)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(1 if IS_CONTROL else 22)
    oslo = start_with_clock_offset(cluster, "oslo", 0 if IS_CONTROL else -240)
    mallory = oslo.connect("mallory")
    require(wait_until(lambda: mallory.read_file("site.dwg"), 60), "oslo loads the original")
    mallory.write_file("site.dwg", make_content("encrypted", 6000))
    wait_for_size(london.connect("ana"), "site.dwg", 6000)
    for gateway in oslo, london:
        gateway.stop()
        gateway.start()
        gateway.wait_for_share(60)
    result = london.log_command("restore", "/", "--user", "mallory", "--at", restore_time.isoformat())
    label = get_label(london.connect("ana").read_file("site.dwg"))
    check(label == "original" or not IS_CONTROL and "clock of site oslo" in result.stdout, "site.dwg is restored, or skipped because of the clock", label)


run_scenario(run_test)
