#!/usr/bin/python3
"""core1-3: a put that takes over 60 s is fenced at every attempt, so a backlog of 21 MB is never stored (B2).

After an outage, the first put of a group embeds all of its files in one object.
--control: store.upload_limit is 3 Mbit/s, at which that object takes 40 s.
"""
from storage_harness import (
    IS_CONTROL,
    check_condition,
    make_content,
    run_scenario,
    wait_until,
)

FILE_BYTES = 1_000_000
NAMES = [f"sheet{index}.dwg" for index in range(7)]
UPLOAD_LIMIT = "3 Mbit/s" if IS_CONTROL else "1700 kbit/s"
TIMEOUT = 160  # The backlog takes 99 s at 1700 kbit/s.


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")
    branch = cluster.add_gateway("branch", f'store.upload_limit = "{UPLOAD_LIMIT}"', has_proxy=True)
    author, colleague = branch.connect("ana"), london.connect("ben")
    for name in NAMES:
        author.write_file(name, make_content(f"{name} 0"))
    branch.drain()
    branch.proxy.select_fault = lambda request: ("reset",)
    author.write_file("notes.txt", make_content("notes"))
    for version in (1, 2, 3):
        for name in NAMES:
            author.write_file(name, make_content(f"{name} {version}", FILE_BYTES + version))
    branch.proxy.select_fault = lambda request: None
    is_stored = wait_until(lambda: all(colleague.list_directory()[name] == FILE_BYTES + 3 for name in NAMES), TIMEOUT, 1)
    large_puts = [(status, size) for _, _, _, status, size, _ in branch.proxy.requests if size > 4 * FILE_BYTES]
    check_condition(is_stored, f"london shows the last saves within {TIMEOUT} s", f"(status, bytes) of the large puts: {large_puts}")


run_scenario(run_test)
