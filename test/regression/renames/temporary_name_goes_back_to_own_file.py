#!/usr/bin/python3
"""Two offices create a document whose name looks temporary. The computer that lost the name later reads the headers of both files.

After that office's next save it must get that save, and each name must still have the same file (B5, B6). --control leaves out the next save.
"""
import time

from client_harness import IS_CONTROL, RECENT_ARRIVAL_SECONDS, check_equal, get_label, make_content, require, run_scenario, wait_until

NAME = "E2024001"


def run(server):
    local, remote = server.connect_all()
    observer = server.connect(0)

    def read_label(client, name=NAME):
        return get_label(client.with_handle(name, lambda handle: client.read(handle, 0, 64)))

    server.apply_fault("partition", "site01")
    local.write_file(NAME, make_content("own", 1 << 20))
    remote.write_file(NAME, make_content("other 1", 1 << 20))
    server.drain(1)
    server.apply_fault("heal", "site01")
    require(wait_until(lambda: len(observer.list_directory()) == 2 and read_label(observer) == "other 1", 60), "the collision is resolved")
    time.sleep(RECENT_ARRIVAL_SECONDS)
    names = {read_label(local, name): name for name in observer.list_directory()}
    check_equal(sorted(names), ["other 1", "own"], "first read")
    expected = "other 1" if IS_CONTROL else "other 2"
    if not IS_CONTROL:
        remote.write_file(NAME, make_content(expected, 1 << 20))
    require(wait_until(lambda: read_label(observer) == expected), "the next save arrives")
    check_equal([read_label(local, names[label]) for label in ("other 1", "own")], [expected, "own"], "second read")


run_scenario(run, "--sites", "2")
