#!/usr/bin/python3
"""A primary with syncs of 2.5 s closes its SMB port, and its standby serves only after about ten more of them.

Needs strace, and the right to trace a child. --control uses syncs of 0.2 s.
"""
from pairlib import *


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    primary.connect().write_file("first.dwg", make_content("first"))
    tracer = cluster.start_process(["strace", "-f", "-o", "/dev/null", "-p", str(primary.process.pid), "-e", "trace=fsync,fdatasync",
                                    "-e", f"inject=fsync,fdatasync:delay_exit={200 if IS_CONTROL else 2500}ms"], f"{cluster.directory}/strace.log")
    require(wait_until(lambda: not primary.is_serving(), 60), "the slow primary closes its port")
    check(wait_until(standby.is_serving, 15), "the standby serves within 15 s of that")
    standby.wait_for_share(120)
    standby.connect().write_file("second.dwg", make_content("second"))
    tracer.terminate()
    wait_for_protection(primary, standby, timeout=90)
    standby.stop()
    primary.wait_for_share()
    check(read_labels(primary.connect()) == {"first.dwg": "first", "second.dwg": "second"}, "the former primary has rejoined with both saves")


run_scenario(run_test)
