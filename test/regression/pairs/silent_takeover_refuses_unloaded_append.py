#!/usr/bin/python3
"""pairs1-1: after a takeover from a silent primary, a new client's append to a file that it has not read fails once.

--control stops the primary in order instead of pausing it.
"""
import signal

from pairlib import IS_CONTROL, READ_WRITE, SMBError, check, drain_gateway, make_content, run_scenario


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect("ana").write_file("schedule.csv", make_content("schedule"))
    drain_gateway(primary)
    primary.stop() if IS_CONTROL else primary.process.send_signal(signal.SIGSTOP)
    standby.wait_for_share()
    client, result = standby.connect("bob"), "saved"
    try:
        client.with_handle("schedule.csv", lambda handle: client.write(handle, b"row", 4096), access=READ_WRITE)
    except SMBError as error:
        result = error.name
    check(result == "saved", "a new client appends", result)


run_scenario(run_test)
