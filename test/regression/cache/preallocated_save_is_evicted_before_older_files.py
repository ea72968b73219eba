#!/usr/bin/python3
"""handles4-12 (B9): with a full cache, a user saves 2 MiB and sets the file's size to 4 MiB. A minute later a colleague saves 16 MiB, and an outage begins.

That file must be readable, since older files that nobody has read still are. --control writes the zeros.
"""
import time

from storage_harness import IS_CONTROL, MIB, OVERWRITE_IF, READ_WRITE, check_condition, make_content, require_condition, run_scenario

PATH, DATA = "project.db", make_content("project", 2 * MIB)


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london", 'cache.max_size = "256 MiB"', link_arguments=[])
    client = london.connect("ana")

    def save_large_file(index):
        client.write_file(f"large{index}", make_content(str(index), 16 * MIB))
        london.drain()

    for index in range(20):
        save_large_file(index)
    handle = client.open(PATH, READ_WRITE, OVERWRITE_IF)
    client.write(handle, DATA + bytes(2 * MIB if IS_CONTROL else 0))
    client.set_size(handle, 4 * MIB)
    client.close(handle)
    london.drain()
    time.sleep(64)
    save_large_file(20)
    time.sleep(15)
    cluster.set_partition(london, True)
    time.sleep(6)
    require_condition(len(client.try_read_file("large12")) == 16 * MIB, "an older file is still cached")
    content = client.try_read_file(PATH)
    check_condition(content == DATA + bytes(2 * MIB), "the recent save is readable in the outage", content[:40] if len(content) < 100 else len(content))


run_scenario(run_test)
