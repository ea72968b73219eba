#!/usr/bin/python3
"""pilot-2 (O9): a site makes a directory as its outage begins, and is retired while it is cut off. It still sends that change when the link returns.

A proxy delays its check of the retirement. With --control it makes no directory.
"""
import time

from cluster import IS_CONTROL, check, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ben.make_directory("early")
    paris.drain_saves()
    paris.proxy.set_online(False)
    if not IS_CONTROL:
        ben.make_directory("late")
    time.sleep(3)
    require(london.run_command("retire", "paris", "--force").returncode == 0, "retire succeeds")
    paris.proxy.on_request = lambda request_line: time.sleep(8 if "/retirements/" in request_line and not IS_CONTROL else 0)
    paris.proxy.set_online(True)
    require(wait_until(lambda: paris.process.poll() is not None, 120), "the retired gateway exits")
    check(not wait_until(lambda: "late" in ana.list_directory(), 10), "london does not get the change of the retired site")


run_scenario(run_test)
