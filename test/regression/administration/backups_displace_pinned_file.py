#!/usr/bin/python3
"""A pinned model loses its pin to its own backups, although they share its chunks and all fit in the cache (O16, B9).

The model has 24 MiB and the cache 64 MiB. Each Revit save changes a few bytes. --control: there is one save instead of three.
"""
import time

from storage_harness import IS_CONTROL, MIB, check_condition, get_label, log_message, make_content, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    paris = cluster.add_gateway("paris", 'cache.max_size = "64 MiB"', has_proxy=True)
    author, body = paris.connect("ana"), make_content("body", 24 * MIB)
    author.make_directory("project")
    author.write_file("project/model.rvt", b"version 0\n" + body)
    paris.drain()
    require_condition(paris.run_command("pin", "project").returncode == 0, "the pin is accepted")
    for version in range(1, 2 if IS_CONTROL else 4):
        expected = f"version {version}\n".encode() + body
        author.rename("project/model.rvt", f"project/model.{version:04}.rvt")
        author.write_file("project/model.rvt", expected)
        paris.drain()
    time.sleep(7)
    for index in range(24):
        author.write_file(f"scan{index}.e57", make_content(f"scan {index}", 8 * MIB))
        paris.drain()
        author.read_file(f"scan{index}.e57")
    log_message(paris.run_command("pin").stdout)
    paris.proxy.select_fault = lambda request: ("reset",)
    require_condition(wait_until(lambda: paris.connect().try_read_file("scan0.e57").startswith(b"STATUS_")), "the cache has evicted the first scan")
    actual = author.try_read_file("project/model.rvt")
    check_condition(actual == expected, "the pinned model is readable in an outage", get_label(actual))


run_scenario(run_test)
