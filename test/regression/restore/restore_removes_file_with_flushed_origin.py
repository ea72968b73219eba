#!/usr/bin/python3
"""O25, O26. `restore` deletes a renamed file although it skips the old name, which is open with flushed data.

--control: nothing is open at the old name.
"""
from operator_harness import *


def run_test(cluster):
    alice, mallory = cluster.connect(0, "alice"), cluster.connect(0, "mallory")
    for directory, flags in ("dam", ["--user", "mallory"]), ("bridge", ["--delete-newer"]):
        alice.make_directory(directory)
        alice.write_file(f"{directory}/log.txt", make_content(directory))
        cluster.drain()
        restore_time = mark_time()
        mallory.rename(f"{directory}/log.txt", f"{directory}/log-2026.txt")
        cluster.drain()
        handle = alice.open(f"{directory}/{'other' if IS_CONTROL else 'log'}.txt", access=0xC0000000, disposition=2)
        alice.write(handle, make_content("a new log"))
        alice.flush(handle)
        cluster.run_command(0, "restore", directory, "--at", restore_time, *flags)
        alice.close(handle)
        cluster.drain()
        labels = get_labels(alice.read_tree())
        check(directory in labels.values(), f"the old log has a name after restore {flags[0]}", labels)


run_scenario(run_test, "--sites", "1", "--no-delay")
