#!/usr/bin/python3
"""The gateway is killed while the Linux kernel client is sending a WRITE of a copy. The copy must go on after the restart.

Linux 6.1 repeats a request that it has sent, but fails one whose transmission a reset interrupts. --control leaves the kill out.
"""
import pathlib
import types

import guest
from pairlib import IS_CONTROL, PASSWORD, check, failures, run_scenario

SCRIPT = r"""
yes sitefs. | head -c 67108864 >/tmp/source
cp --sparse=never /tmp/source /first/model.rvt & copy_pid=$!
sleep 8
kill -0 $copy_pid || echo PRECONDITION FAILED: the copy has ended
call_host restart_gateway
wait $copy_pid; check_equal $? 0 "the exit status of cp"
"""


def run_test(cluster):
    gateway = cluster.start_single("paris")
    throttle_path = pathlib.Path(cluster.directory, "throttle")
    throttle_path.touch()

    def restart_gateway():
        if not IS_CONTROL:
            gateway.kill()
            gateway.start()
        throttle_path.unlink()

    server = types.SimpleNamespace(directory=cluster.directory, ports=[gateway.smb_port] * 2, user="ana", password=PASSWORD)
    guest.run_guest(server, SCRIPT, host_functions=[restart_gateway], throttle_path=throttle_path)
    failures.extend(guest.failures)
    content = gateway.connect("bob").read_file("model.rvt")
    check(content == b"sitefs.\n" * (8 << 20), "the copy equals its source", f"{len(content)} bytes with {content.count(0)} zeros from offset {content.find(0)}")


run_scenario(run_test)
