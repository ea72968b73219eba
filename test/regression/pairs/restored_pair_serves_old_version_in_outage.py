#!/usr/bin/python3
"""history6-2: a pair that is restored from copies must not answer before it has caught up with the store (C30, O11, B6).

Both state directories are backed up, the primary's first. A later version is saved, stored and read. Both machines are then restored
and start while the store is unreachable. The office may stay closed, but must not serve an older version.
--handover: the copies are of one version, so the primary waits for the store. It is then stopped.
--control makes both copies of one version, and leaves the primary running.
"""
import shutil
import signal
import subprocess
import sys
import time

from pairlib import IS_CONTROL, check, drain_gateway, get_label, make_content, require, run_scenario, wait_for_protection, wait_until


def copy_state_directory(member):
    member.process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    subprocess.run(["cp", "-a", member.state_directory, f"{member.directory}/backup"], check=True)
    member.process.send_signal(signal.SIGCONT)


def run_test(cluster):
    members = primary, _ = cluster.start_pair("london")
    is_handover = "--handover" in sys.argv
    for index, member in enumerate(members, 1):
        if member is primary or not (IS_CONTROL or is_handover):
            primary.connect().write_file("plan.dwg", make_content(f"version {index}"))
            drain_gateway(primary)
            time.sleep(2)
        copy_state_directory(member)
        time.sleep(1)
        require(wait_for_protection(*members)[0] is primary, "the copy causes no takeover")
    client = primary.connect()
    client.write_file("plan.dwg", make_content("version 3"))
    drain_gateway(primary)
    require(get_label(client.read_file("plan.dwg")) == "version 3", "the office serves version 3")
    for member in members:
        member.process.kill()
    for member in members:
        member.process.wait()
        member.cut_uplink()
        shutil.rmtree(member.state_directory)
        shutil.move(f"{member.directory}/backup", member.state_directory)
    for member in members:
        member.start()
    if is_handover and not IS_CONTROL:
        time.sleep(10)
        primary.stop()
    serving = wait_until(lambda: next((member for member in members if member.is_serving()), None), 25)
    label = get_label(serving.connect().read_file("plan.dwg")) if serving else None
    check(label in (None, "version 3"), "the restored office is closed or serves version 3", label)


run_scenario(run_test)
