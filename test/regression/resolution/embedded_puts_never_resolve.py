#!/usr/bin/python3
"""core1-2: after a gateway dies within a group of puts, other sites can neither see nor save the stored file (B2, B5, B17, T7).

Every open intent of the group downloads the whole first object at once, and each attempt times out after 10 s.
--control: london stays up and completes the group.
"""
import json
import re
import time
import urllib.request

from storage_harness import (
    IS_CONTROL,
    check_condition,
    make_content,
    require_condition,
    run_scenario,
    wait_until,
)

FILE_BYTES = 500_000
NAMES = [f"sheet{index:02}.dwg" for index in range(14)]


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", has_proxy=True)
    paris = cluster.add_gateway("paris", link_arguments=["--mbit", "25", "--round-trip", "50ms"])
    author, colleague = london.connect("ana"), paris.connect("ben")

    def save_files(version):
        for name in NAMES:
            author.write_file(name, make_content(f"{name} {version}", FILE_BYTES + version))

    save_files(0)
    london.drain()
    london.proxy.select_fault = lambda request: ("reset",)
    for version in (1, 2):
        save_files(version)
    group_puts = []

    def select_fault(request):
        if request.method == "PUT" and request.key.startswith("entries/"):
            if group_puts and not IS_CONTROL:
                return ("silence",)
            if len(request.body) > 10 * FILE_BYTES:
                group_puts.append(request)
        return None

    london.proxy.select_fault = select_fault
    require_condition(wait_until(lambda: group_puts), "london stores the first object of a group")
    time.sleep(1)
    if not IS_CONTROL:
        london.stop()
    name = re.search(rb"sheet\d\d\.dwg", group_puts[0].body)[0].decode()
    is_visible = wait_until(lambda: colleague.list_directory()[name] == FILE_BYTES + 2, 35, 0.5)
    check_condition(is_visible, f"paris shows the stored version of {name} within 35 s")
    colleague.write_file(name, make_content("edit by ben"))
    result = paris.run_command("drain", "--timeout", "30s")
    check_condition(result.returncode == 0, f"paris stores its own save of {name} within 30 s", result.stdout[-200:].strip())
    with urllib.request.urlopen(f"http://127.0.0.1:{paris.link_control_port}/counters") as response:
        print(f"object size: {len(group_puts[0].body)} bytes; link of paris: {json.load(response)}")


run_scenario(run_test)
