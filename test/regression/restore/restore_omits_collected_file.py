#!/usr/bin/python3
"""operator5-6 (O27): a restore of a directory omits a deleted file whose name gc has collected, and reports success.

--control leaves out the gc runs.
"""
import datetime
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario


def run_test(cluster):
    london = cluster.add_site("london")
    ana = london.connect("ana")
    ana.make_directory("tower")
    for name in "kept", "deleted":
        ana.write_file(f"tower/{name}.dwg", make_content(name))
    london.drain_saves()
    time.sleep(1)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(1)
    ana.delete("tower/deleted.dwg")
    london.drain_saves()
    for _ in range(0 if IS_CONTROL else 2):
        time.sleep(3)
        require(london.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    exit_code = london.run_command("restore", "tower", "--at", restore_time.isoformat()).returncode
    is_restored = "deleted" in ana.read_labels().values()
    check(exit_code == (0 if is_restored else 3), "the file is restored, or the restore exits with 3", (is_restored, exit_code))


run_scenario(run_test)
