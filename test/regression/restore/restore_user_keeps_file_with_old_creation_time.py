#!/usr/bin/python3
"""tools2-1: `restore --user` keeps, and does not name, files that the user wrote under another name in an outage, after the time of the restore (O26).

The writer copies the creation time of the source, as copy tools and ransomware do, and starts within 2 s of that time.
--control: it does not set the creation time.
"""
from operator_harness import CREATE, IS_CONTROL, READ_WRITE, check_equal, get_labels, make_content, mark_time, run_scenario, wait_until

FILE_COUNT = 10


def run_test(cluster):
    alice, mallory = cluster.connect(0), cluster.connect(0, "mallory")
    alice.write_file("plan.dwg", make_content("plan"))
    cluster.drain()
    creation_time = mallory.get_metadata("plan.dwg").creation_time
    cluster.apply_fault("partition", "site01")
    alice.write_file("other.txt", make_content("other"))
    if not wait_until(lambda: "unreachable" in cluster.run_command(0, "status", is_logged=False).stdout, 60):
        raise RuntimeError("the gateway reports no outage within 60 s")
    restore_time = mark_time()
    for index in range(FILE_COUNT):
        handle = mallory.open(f"work{index}.dat", READ_WRITE, CREATE)
        if not IS_CONTROL:
            mallory.set_basic_info(handle, creation_time=creation_time)
        mallory.write(handle, make_content("encrypted"))
        mallory.close(handle)
        mallory.rename(f"work{index}.dat", f"plan{index}.locked")
    mallory.delete("plan.dwg")
    cluster.apply_fault("heal", "site01")
    cluster.drain()
    result = cluster.run_command(0, "restore", "/", "--at", restore_time, "--user", "mallory")
    labels = {path: label for path, label in get_labels(alice.read_tree()).items() if label != "encrypted" or path not in result.stdout}
    check_equal(labels, {"other.txt": "other", "plan.dwg": "plan"}, "each file of mallory is deleted or named")


run_scenario(run_test, "--sites", "1", "--no-delay")
