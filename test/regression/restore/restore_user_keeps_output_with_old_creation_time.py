#!/usr/bin/python3
"""tools2-1: `restore --user` keeps the files that the user created and renamed in an outage, within 2 s after the time of the restore (O26).

The writer copies the creation time of the source, as ransomware does. --control: it does not set the creation time.
"""
import time

from operator_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, get_labels, make_content, mark_time, require, run_scenario, wait_until


def run_test(cluster):
    alice, mallory = cluster.connect(0), cluster.connect(0, "mallory")
    alice.write_file("plan.dwg", make_content("plan"))
    cluster.drain()
    creation_time = mallory.get_metadata("plan.dwg").creation_time
    cluster.apply_fault("partition", "site01")
    alice.write_file("other.txt", make_content("other"))
    if not wait_until(lambda: "unreachable" in cluster.run_command(0, "status", is_logged=False).stdout, 60):
        raise RuntimeError("the gateway reports no outage within 60 s")
    start_time, restore_time = time.monotonic(), mark_time()
    for index in range(3):
        handle = mallory.open(f"work{index}.dat", READ_WRITE, CREATE)
        if not IS_CONTROL:
            mallory.set_basic_info(handle, creation_time=creation_time)
        mallory.write(handle, make_content("encrypted"))
        mallory.close(handle)
        mallory.rename(f"work{index}.dat", f"plan{index}.locked")
    require(IS_CONTROL or time.monotonic() - start_time < 2, "the files are renamed within 2 s")
    mallory.delete("plan.dwg")
    cluster.apply_fault("heal", "site01")
    cluster.drain()
    cluster.run_command(0, "restore", "/", "--at", restore_time, "--user", "mallory")
    labels = get_labels(alice.read_tree())
    check_equal(labels, {"other.txt": "other", "plan.dwg": "plan"}, "the files of mallory are deleted")


run_scenario(run_test, "--sites", "1", "--no-delay")
