#!/usr/bin/python3
"""tree4-5 (core2-3): a gateway starts once with a clock that is a year behind, saves nothing, and is corrected.

`restore` then skips every file that this site has saved with a correct clock, for any time in that year. --control: the clocks agree.
"""
import datetime
import sys
import time

import process_clock
from pairlib import BIN_DIRECTORY, IS_CONTROL, check_equal, drain_gateway, get_label, make_content, require, run_scenario, wait_until

OFFSET_SECONDS = 0 if IS_CONTROL else -365 * 86400
STATUS_WINDOW_SECONDS = 25  # A restore also examines the statuses within 20 s of its time.


def run_test(cluster):
    london, oslo = cluster.start_single("london"), cluster.start_single("oslo")
    oslo.connect("ana").write_file("site.dwg", make_content("original"))
    drain_gateway(oslo)
    time.sleep(STATUS_WINDOW_SECONDS)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(STATUS_WINDOW_SECONDS)
    oslo.stop()
    command = [sys.executable, process_clock.__file__, str(OFFSET_SECONDS), f"{BIN_DIRECTORY}/sitefs", "gateway", "--config", oslo.config_path]
    oslo.process = cluster.start_process(command, f"{oslo.directory}/log")
    oslo.wait_for_share(60)
    time.sleep(10)
    for gateway in oslo, london:
        gateway.stop()
        gateway.start()
        gateway.wait_for_share(60)
    mallory = london.connect("mallory")
    require(wait_until(lambda: mallory.read_file("site.dwg"), 60), "london loads the original")
    mallory.write_file("site.dwg", make_content("encrypted", 6000))
    drain_gateway(london)
    london.log_command("restore", "/", "--user", "mallory", "--at", restore_time.isoformat())
    check_equal(get_label(london.connect("ana").read_file("site.dwg")), "original", "the content of site.dwg, whose versions all have correct times")


run_scenario(run_test)
