#!/usr/bin/python3
"""operator5-6 (O27): a restore exits with 3 if gc has collected a name in a subdirectory that is live, removed or moved away.

--control leaves out the gc runs.
"""
import datetime
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario

ROOTS = "live", "removed", "moved"


def run_test(cluster):
    london = cluster.add_site("london")
    ana = london.connect("ana")
    for root in ROOTS:
        for path in root, f"{root}/tower", f"{root}/tower/plans":
            ana.make_directory(path)
        ana.write_file(f"{root}/tower/plans/deleted.dwg", make_content(root))
    london.drain_saves()
    time.sleep(1)
    restore_time = datetime.datetime.now(datetime.timezone.utc)
    time.sleep(1)
    for root in ROOTS:
        ana.delete(f"{root}/tower/plans/deleted.dwg")
    ana.delete("removed/tower/plans")
    ana.delete("removed/tower")
    ana.rename("moved/tower", "archive")
    london.drain_saves()
    for _ in range(0 if IS_CONTROL else 2):
        time.sleep(3)
        require(london.run_command("gc", "--retention", "1s", "--handoff-retention", "1s", "--force").returncode == 0, "gc succeeds")
    for root in ROOTS:
        result = london.run_command("restore", root, "--at", restore_time.isoformat())
        check(("without a trace" in result.stdout) != IS_CONTROL, f"the restore of {root} reports collected names only after gc", result.stdout)
        check(IS_CONTROL or result.returncode == 3, f"the restore of {root} exits with 3 after gc", result.returncode)


run_scenario(run_test)
