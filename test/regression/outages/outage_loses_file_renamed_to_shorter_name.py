#!/usr/bin/python3
"""A site has cached plan.dwg.new. Another renames it to plan.dwg and saves it. In an outage, the first must serve a version (B9, C11, C12).

With --control the former name is draft.dwg.
"""
import time
from storage_harness import IS_CONTROL, MIB, check_condition, make_content, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", has_proxy=True)
    author, reader = london.connect("ana"), paris.connect("ben")
    source, first, second = "draft.dwg" if IS_CONTROL else "plan.dwg.new", make_content("version 1", MIB), make_content("version 2", 2 * MIB)
    author.write_file(source, first)
    require_condition(wait_until(lambda: reader.list_directory().get(source) == MIB), "paris lists the file")
    reader.read_file(source)
    author.rename(source, "plan.dwg")
    london.drain()
    author.write_file("plan.dwg", second)
    london.drain()
    require_condition(wait_until(lambda: reader.list_directory().get("plan.dwg") == len(second)), "paris lists version 2")
    time.sleep(3)
    paris.proxy.select_fault = lambda request: ("reset",)
    check_condition(reader.try_read_file("plan.dwg") in (first, second), "the outage serves a whole version")


run_scenario(run_test)
