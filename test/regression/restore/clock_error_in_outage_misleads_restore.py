#!/usr/bin/python3
"""core2-3: a gateway's clock is 10 minutes behind only while its office is cut off, so no status records the error.

`restore --user` leaves a file encrypted and reports success (C40). --control: the clocks agree.
"""
import datetime
import sys
import time

import process_clock
from pairlib import BIN_DIRECTORY, IS_CONTROL, check, drain_gateway, get_label, make_content, require, run_scenario, wait_until


def run_test(cluster):
    oslo = cluster.start_single("oslo")
    mallory = oslo.connect("mallory")
    oslo.connect("ana").write_file("site.dwg", make_content("original"))
    drain_gateway(oslo)
    time.sleep(1)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    oslo.stop()
    oslo.cut_uplink()
    command = [sys.executable, process_clock.__file__, "0" if IS_CONTROL else "-600", f"{BIN_DIRECTORY}/sitefs", "gateway", "--config", oslo.config_path]
    oslo.process = cluster.start_process(command, f"{oslo.directory}/log")
    oslo.wait_for_share(120)
    mallory.reconnect()
    require(get_label(mallory.read_file("site.dwg")) == "original", "mallory loads the original")
    mallory.write_file("site.dwg", make_content("encrypted"))
    oslo.kill()
    oslo.restore_uplink()
    oslo.start()
    oslo.wait_for_share(120)
    drain_gateway(oslo)
    ana = oslo.connect("ana")
    require(wait_until(lambda: get_label(ana.read_file("site.dwg")) == "encrypted", 60), "the save of the outage is current")
    result = oslo.log_command("restore", "/", "--user", "mallory", "--at", restore_time.isoformat())
    label = get_label(ana.read_file("site.dwg"))
    check(label == "original" or not IS_CONTROL and "clock of site oslo" in result.stdout, "site.dwg is restored, or skipped because of the clock", label)


run_scenario(run_test)
