#!/usr/bin/python3
"""operator1-7: `restore` exits with 0 and leaves a file damaged if the damage was flushed through a handle that is still open.

--control: the handle is closed before the restore.
"""
from operator_harness import IS_CONTROL, READ_WRITE, check, make_content, mark_time, run_scenario


def run_test(cluster):
    alice = cluster.connect(0)
    alice.write_file("model.db", make_content("intact"))
    cluster.drain()
    restore_time = mark_time()
    handle = alice.open("model.db", READ_WRITE, sharing=0)
    alice.write(handle, make_content("damaged"))
    alice.flush(handle)
    if IS_CONTROL:
        alice.close(handle)
    cluster.drain(0)
    result = cluster.run_command(0, "restore", "/", "--at", restore_time)
    if not IS_CONTROL:
        alice.close(handle)
    cluster.drain()
    label = cluster.connect(0, "bob").read_label("model.db")
    check(label == "intact" or result.returncode == 3 and "model.db" in result.stdout, "model.db is restored, or reported as skipped", label)


run_scenario(run_test, "--sites", "2", "--no-delay")
