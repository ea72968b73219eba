#!/usr/bin/python3
"""presence-2: a primary is paused until its standby has taken over. When it resumes, another office lists its former open documents again.

--control leaves it paused.
"""
import signal

from pairlib import IS_CONTROL, READ_WRITE, check, make_content, require, run_scenario, wait_for_protection, wait_until


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    oslo, client = cluster.start_single("oslo"), primary.connect()

    def is_listed():
        return "plan.dwg" in oslo.run_command("open-files").stdout

    client.write_file("plan.dwg", make_content("plan"))
    client.open("plan.dwg", READ_WRITE, sharing=1)
    require(wait_until(is_listed, 60, 0.5), "oslo lists the document")
    wait_for_protection(primary, standby)
    primary.process.send_signal(signal.SIGSTOP)
    primary.cut_peer_link()
    require(wait_until(standby.is_serving, 60), "the standby takes over")
    require(wait_until(lambda: not is_listed(), 120, 0.5), "oslo no longer lists the document")
    if not IS_CONTROL:
        primary.store_proxy.cut()  # It then reaches the sequencer before it learns of the takeover.
        primary.process.send_signal(signal.SIGCONT)
        wait_until(is_listed, 30, 0.2)
        primary.store_proxy.restore()
        primary.restore_peer_link()
        require(wait_until(lambda: not primary.is_serving(), 60), "the former primary stops serving")
    check(wait_until(lambda: not is_listed(), 3), "oslo does not list the document")


run_scenario(run_test)
