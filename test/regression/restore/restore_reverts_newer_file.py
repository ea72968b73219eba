#!/usr/bin/python3
"""tools2-2: `restore --at` without --delete-newer replaces the edits of a file that did not exist at that time (O25).

In an outage, the file is copied with its creation time and renamed, within 2 s after that time.
--control: the copy does not set the creation time.
"""
from operator_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, get_labels, make_content, mark_time, run_scenario, to_filetime, wait_until

NAMES = [f"plan{index}.dwg" for index in range(10)]


def run_test(cluster):
    alice, bob = cluster.connect(0), cluster.connect(0, "bob")
    alice.make_directory("tower")
    cluster.drain()
    cluster.apply_fault("partition", "site01")
    alice.write_file("other.txt", make_content("other"))
    if not wait_until(lambda: "unreachable" in cluster.run_command(0, "status", is_logged=False).stdout, 60):
        raise RuntimeError("the gateway reports no outage within 60 s")
    restore_time = mark_time()
    for name in NAMES:
        handle = alice.open(f"tower/{name}.part", READ_WRITE, CREATE)
        if not IS_CONTROL:
            alice.set_basic_info(handle, creation_time=to_filetime(1_600_000_000))
        alice.write(handle, make_content("template"))
        alice.close(handle)
        alice.rename(f"tower/{name}.part", f"tower/{name}")
    cluster.apply_fault("heal", "site01")
    cluster.drain(delay=3)
    for name in NAMES:
        bob.read_file(f"tower/{name}")
        bob.write_file(f"tower/{name}", make_content("bob's edit"))
    cluster.drain()
    cluster.run_command(0, "restore", "tower", "--at", restore_time)
    check_equal(get_labels(bob.read_tree("tower")), dict.fromkeys(NAMES, "bob's edit"), "the newer files are unchanged")


run_scenario(run_test, "--sites", "1", "--no-delay")
