#!/usr/bin/python3
"""operator5-6 (O27): a complete restore exits with 3 if gc has collected a name that was deleted in that directory before the restored time.

--control leaves out the gc runs.
"""
import datetime
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario


def run_test(cluster):
    london = cluster.add_site("london")
    ana = london.connect("ana")
    ana.make_directory("tower")
    for path in "tower/kept.dwg", "tower/deleted.dwg":
        ana.write_file(path, make_content(path))
    london.drain_saves()
    ana.delete("tower/deleted.dwg")
    london.drain_saves()
    time.sleep(1)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(1)
    for _ in range(0 if IS_CONTROL else 2):
        time.sleep(3)
        require(london.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    exit_code = london.run_command("restore", "tower", "--at", restore_time.isoformat()).returncode
    require(exit_code in (0, 3), "the restore runs")
    check(exit_code == 0, "the restore of a directory that lost nothing exits with 0", exit_code)


run_scenario(run_test)
