#!/usr/bin/python3
"""core2-3: the clock of the only office is 4 minutes behind. `restore --user` leaves a file encrypted and reports success.

--control: the clock is right.
"""
import datetime
import time

from clock_harness import start_with_clock_offset
from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, run_scenario


def run_test(cluster):
    oslo = start_with_clock_offset(cluster, "oslo", 0 if IS_CONTROL else -240)
    oslo.connect("ana").write_file("site.dwg", make_content("original"))
    drain_gateway(oslo)
    time.sleep(2)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(1)
    mallory = oslo.connect("mallory")
    mallory.read_file("site.dwg")
    mallory.write_file("site.dwg", make_content("encrypted", 6000))
    drain_gateway(oslo)
    oslo.stop()
    oslo.start()
    oslo.wait_for_share(60)
    result = oslo.log_command("restore", "/", "--user", "mallory", "--at", restore_time.isoformat())
    label = get_label(oslo.connect("ana").read_file("site.dwg"))
    check(label == "original" or not IS_CONTROL and "clock of site oslo" in result.stdout, "site.dwg is restored, or skipped because of the clock", label)


run_scenario(run_test)
