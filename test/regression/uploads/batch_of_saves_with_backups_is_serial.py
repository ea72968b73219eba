#!/usr/bin/python3
"""pairs7-3: saves that write x.new, rename x to x.bak and rename x.new to x are stored one at a time.

The writer is 250 ms from the store. --race: another office saves every 25th file. --kill: the writer's gateway is killed 3 s after the last save.
--control deletes x in place of renaming it.
"""
import os
import sys
import time

from testlib import IS_CONTROL, check_equal, make_content, run_scenario, wait_until

FILE_COUNT = 350


def run_test(cluster):
    writer, racer, observer = cluster.connect("site03", "ana"), cluster.connect("site01", "ben"), cluster.connect("site02")
    paths = [f"sheets/A{index}.dwg" for index in range(FILE_COUNT)]
    raced_paths = paths[3::25] if "--race" in sys.argv else []
    writer.make_directory("sheets")
    for path in paths:
        writer.write_file(path, make_content(f"original {path}", 2000))
    cluster.wait_for_convergence()
    for path in raced_paths:
        racer.read_file(path)
    for path in paths:
        writer.read_file(path)
        writer.write_file(path + ".new", make_content(f"edited {path}", 3000))
        if IS_CONTROL:
            writer.delete(path)
        else:
            writer.rename(path, path.replace(".dwg", ".bak"))
        writer.rename(path + ".new", path)
        if path in raced_paths:
            racer.write_file(path, make_content(f"racing {path}", 3000))
    if "--kill" in sys.argv:
        time.sleep(3)
        cluster.apply_fault("kill", "site03")
        cluster.apply_fault("start", "site03")
    start_time = time.monotonic()

    def count_stale_files():
        listing = observer.list_directory("sheets")
        return sum(listing.get(path.removeprefix("sheets/"), (0,))[0] != 3000 for path in paths)

    wait_until(lambda: count_stale_files() == 0, 40, 1)
    check_equal(count_stale_files(), 0, f"the number of stale files at site02 after {time.monotonic() - start_time:.0f} s; load average {os.getloadavg()[0]:.0f}")


run_scenario(run_test)
