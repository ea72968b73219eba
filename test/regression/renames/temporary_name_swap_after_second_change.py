#!/usr/bin/python3
"""Two offices save different documents through one temporary name. The first office's temporary file loses the race.

Its program then changes that file once more (times, or an append) before the rename. --control leaves that change out.
"""
from client_harness import *


def run(server):
    first, second = server.connect_all()
    changes = {
        "times": lambda handle: first.set_basic_info(handle, write_time=to_filetime(1700000000)),
        "append": lambda handle: first.write(handle, b"trailer", 4096),
    }
    for directory in changes:
        first.make_directory(directory)
    server.wait_for_convergence()
    for directory, change in changes.items():
        temporary = f"{directory}/save.tmp"
        handle = second.open(temporary, READ_WRITE, CREATE)
        first.write_file(temporary, make_content("plan"))
        server.drain(0)
        second.write(handle, make_content("budget"))
        second.close(handle)
        server.drain(1)
        require(wait_until(lambda directory=directory: len(first.list_directory(directory)) == 2), "the conflict copy reaches site01")
        time.sleep(2)
        if not IS_CONTROL:
            first.with_handle(temporary, change, access=READ_WRITE)
        first.rename(temporary, f"{directory}/plan.dwg", True)
        check_equal(get_label(first.read_file(f"{directory}/plan.dwg")), "plan", f"{directory}: site01 reads its own save")
        print(get_status(second.rename, temporary, f"{directory}/budget.xlsx", True), get_labels(server.wait_for_convergence(directory)))


run_scenario(run, "--sites", "2")
