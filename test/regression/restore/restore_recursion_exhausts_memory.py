#!/usr/bin/python3
"""`restore`, also with --dry-run, recurses without end on a tree of two directories, until the gateway runs out of memory.

While site02 is cut off, a user there moves tower into archive. At site01, a user drags archive into tower and
moves it back. The operator then restores archive/tower to a time between those two moves.
The script kills the gateway once its resident set exceeds MAX_RESIDENT_BYTES.
--control: site02 makes its move after the other two.
"""
from operator_harness import *


def run_test(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for directory in ("tower", "archive"):
        alice.make_directory(directory)
        alice.write_file(f"{directory}/{directory}.dwg", make_content(directory))
    if not wait_until(lambda: len(bob.read_tree()) == 4):
        raise RuntimeError("the tree did not reach site02")
    cluster.apply_fault("partition", "site02")
    if not IS_CONTROL:
        bob.rename("tower", "archive/tower")
    alice.rename("archive", "tower/archive")
    restore_time = mark_time()
    alice.rename("tower/archive", "archive")
    cluster.drain(0)
    if IS_CONTROL:
        bob.rename("tower", "archive/tower")
    cluster.apply_fault("heal", "site02")
    cluster.drain(delay=2)
    print("tree:", list(alice.read_tree()))

    pid, peak_bytes, start_time = find_gateway_pid(cluster, 0), 0, time.monotonic()
    restore = subprocess.Popen([f"{BIN_DIRECTORY}/sitefs", "--config", cluster.description["sites"][0]["config_file"], "restore", "archive/tower", "--at", restore_time, "--dry-run"])
    try:
        while restore.poll() is None and peak_bytes < MAX_RESIDENT_BYTES and time.monotonic() - start_time < 120:
            peak_bytes = max(peak_bytes, get_resident_bytes(pid))
            time.sleep(0.02)
        exit_code, seconds = restore.poll(), time.monotonic() - start_time
    finally:
        if restore.poll() is None:
            os.kill(pid, signal.SIGKILL)
        restore.wait()
    check(exit_code in (0, 3), "the restore of two files ends", f"exit code {exit_code} after {seconds:.1f} s")
    check(peak_bytes < 2 << 30, "the gateway stays under 2 GiB", f"{peak_bytes >> 20} MiB")


run_scenario(run_test, "--sites", "2", "--no-delay")
