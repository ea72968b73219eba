#!/usr/bin/python3
"""reclaim-1: the connection is reset while the Linux kernel client is sending a WRITE of a copy, as by a restarted machine. The copy must go on.

Linux 6.1 repeats a request that it has sent, but fails one whose transmission a reset interrupts. --control leaves the kill out.
"""
import types

import guest
from pairlib import IS_CONTROL, PASSWORD, Proxy, failures, run_scenario

SCRIPT = r"""
head -c 67108864 /dev/zero >/tmp/source
cp --sparse=never /tmp/source /first/model.rvt & copy_pid=$!
sleep 8
kill -0 $copy_pid || echo PRECONDITION FAILED: the copy has ended
call_host restart_gateway
wait $copy_pid; check_equal $? 0 "the exit status of cp"
"""


def run_test(cluster):
    gateway = cluster.start_single("paris")
    address = Proxy(gateway.smb_port)
    address.bytes_per_second = 1 << 20

    def restart_gateway():
        if not IS_CONTROL:
            gateway.kill()
            gateway.start()
        address.bytes_per_second = None

    server = types.SimpleNamespace(directory=cluster.directory, ports=[address.port] * 2, user="ana", password=PASSWORD)
    guest.run_guest(server, SCRIPT, host_functions=[restart_gateway])
    failures.extend(guest.failures)


run_scenario(run_test)
