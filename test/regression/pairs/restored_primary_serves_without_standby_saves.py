#!/usr/bin/python3
"""history6-3: a primary that is restored from a copy must not serve without force while only its standby has acknowledged saves (P1, P10, B6, B8).

A protected pair acknowledges a save in an outage. Both members are killed, and the primary's state directory is restored from an earlier
copy. The store returns, and the primary starts first. It may wait for its standby, but must not serve the older version.
--control keeps the primary's state directory.
"""
import shutil
import signal
import subprocess
import time

from pairlib import IS_CONTROL, check, check_equal, drain_gateway, get_label, make_content, require, run_scenario, wait_for_protection, wait_until


def run_test(cluster):
    members = primary, standby = cluster.start_pair("london")
    client = primary.connect()
    client.write_file("plan.dwg", make_content("version 1"))
    drain_gateway(primary)
    time.sleep(2)
    primary.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", primary.state_directory, f"{primary.directory}/backup"], check=True)
    primary.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    require(wait_for_protection(*members)[0] is primary, "the copy causes no takeover")
    for member in members:
        member.cut_uplink()
    client.write_file("plan.dwg", make_content("version 2"))
    for member in members:
        member.process.kill()
    for member in members:
        member.process.wait()
        member.restore_uplink()
    if not IS_CONTROL:
        shutil.rmtree(primary.state_directory)
        shutil.move(f"{primary.directory}/backup", primary.state_directory)
    primary.start()
    label = get_label(primary.connect().read_file("plan.dwg")) if wait_until(primary.is_serving, 30) else None
    check(label in (None, "version 2"), "the office is closed or serves version 2", label)
    standby.start()
    serving = wait_for_protection(*members)[0]
    drain_gateway(serving)
    check_equal(get_label(serving.connect().read_file("plan.dwg")), "version 2", "the office serves version 2 once both members run")


run_scenario(run_test)
