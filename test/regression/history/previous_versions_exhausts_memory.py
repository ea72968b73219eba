#!/usr/bin/python3
"""One Previous Versions request by an ordinary user makes a gateway allocate without bound.

Default: each of 26 nested directories is renamed and renamed back, the deepest first. No fault.
--cycle: two directories. While site02 is cut off, it moves tower into archive, and site01 moves archive
into tower and back, twice.
The request is for the share's root, at the other site. The script kills the gateway at MAX_RESIDENT_BYTES.
--control: the directories are not renamed back; with --cycle, site02 makes its move last.
"""
import threading
from operator_harness import *

DEPTH = int(os.environ.get("DEPTH", 26))
os.environ.setdefault("GOMAXPROCS", "4")  # Otherwise the garbage collector takes half of the machine.


def rename_nested_directories(cluster):
    alice = cluster.connect(0, "alice")
    paths = ["/".join(["d"] * depth) for depth in range(1, DEPTH + 1)]
    for path in paths:
        alice.make_directory(path)
    cluster.drain()
    for path in reversed(paths):
        alice.rename(path, path + "-new")
        if not IS_CONTROL:
            alice.rename(path + "-new", path)


def move_directories_into_each_other(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    for directory in ("tower", "archive"):
        alice.make_directory(directory)
    if not wait_until(lambda: len(bob.read_tree()) == 2):
        raise RuntimeError("the tree did not reach site02")
    cluster.apply_fault("partition", "site02")
    if not IS_CONTROL:
        bob.rename("tower", "archive/tower")
    for _ in range(2):
        alice.rename("archive", "tower/archive")
        alice.rename("tower/archive", "archive")
    cluster.drain(0)
    if IS_CONTROL:
        bob.rename("tower", "archive/tower")
    cluster.apply_fault("heal", "site02")


def run_test(cluster):
    (move_directories_into_each_other if "--cycle" in sys.argv else rename_nested_directories)(cluster)
    cluster.drain(delay=2)
    carol, responses = cluster.connect(1, "carol"), []

    def request_times():
        try:
            responses.append(f"{len(carol.list_snapshot_times(''))} times")
        except SMBError as error:
            responses.append(error.name)
        except Exception:  # The connection was closed, or timed out.
            pass

    pid, peak_bytes, start_time = find_gateway_pid(cluster, 1), 0, time.monotonic()
    request = threading.Thread(target=request_times, daemon=True)
    request.start()
    try:
        while request.is_alive() and peak_bytes < MAX_RESIDENT_BYTES and time.monotonic() - start_time < 60:
            peak_bytes = max(peak_bytes, get_resident_bytes(pid))
            time.sleep(0.02)
    finally:
        if not responses:
            os.kill(pid, signal.SIGKILL)
    check(responses, "the request is answered", f"{responses} after {time.monotonic() - start_time:.1f} s")
    check(peak_bytes < 2 << 30, "the gateway stays under 2 GiB", f"{peak_bytes >> 20} MiB")


run_scenario(run_test, "--sites", "2", "--no-delay")
