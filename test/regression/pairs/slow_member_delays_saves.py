#!/usr/bin/python3
"""With 200 ms syncs on one member of a pair, every save waits for that disk, and no health check names it.

The standby's disk is slowed first, and after its return the primary's. Needs strace, and the right to trace a child.
--control traces the syncs without delaying them.
"""
import contextlib
from pairlib import *


@contextlib.contextmanager
def delay_syncs(cluster, member):
    log_path, calls = f"{cluster.directory}/strace-{member.process.pid}.log", "fsync,fdatasync"
    tracer = cluster.start_process(["strace", "-f", "-o", "/dev/null", "-p", str(member.process.pid), "-e", f"trace={calls}",
                                    "-e", f"inject={calls}:delay_exit={1 if IS_CONTROL else 200}ms"], log_path)
    try:
        require(wait_until(lambda: "attached" in open(log_path).read()), "strace attaches")
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def list_failed_checks(gateway):
    return [entry["name"] for entry in gateway.query_json("status")[0]["checks"] if not entry["is_healthy"]]


def check_exclusion(slow, fast):
    is_excluded = wait_until(lambda: fast.is_serving() and "much slower" in fast.get_pair_status().get("reason", ""), 30)
    check(bool(is_excluded) != IS_CONTROL, "only a slow member is excluded, and the status gives the reason", fast.get_pair_status())
    if not IS_CONTROL:
        check(wait_until(lambda: "disk_latency" in list_failed_checks(slow), 30), "the slow member's health check fails", list_failed_checks(slow))
        check("disk_latency" not in list_failed_checks(fast), "the other member's passes")
        check(slow.get_pair_status()["role"] == "waiting", "the slow member stays out", slow.get_pair_status())


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    with delay_syncs(cluster, standby):
        check_exclusion(standby, primary)
        primary.connect().write_file("alone.dwg", make_content("alone"))
    wait_for_protection(primary, standby)
    primary.connect().write_file("both.dwg", make_content("both"))
    with delay_syncs(cluster, primary):
        check_exclusion(primary, standby)
    client = wait_for_protection(primary, standby)[0].connect()
    for label in "alone", "both":
        check(client.read_file(f"{label}.dwg") == make_content(label), f"{label}.dwg has its content")


run_scenario(run_test)
