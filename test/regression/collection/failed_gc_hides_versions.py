#!/usr/bin/python3
"""operator7-16 (G74): a `gc` that fails and deletes nothing hides the versions that it condemned, also after a later run with the default retention.

--control leaves out the failed run.
"""
import datetime
import time

from cluster import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana = london.connect("ana")
    for index in range(3):
        ana.write_file("plan.dwg", make_content(f"plan {index}"))
        london.drain_saves()
        time.sleep(2)
        if index == 0:
            restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
            time.sleep(1)
    paris.stop_gateway()
    if not IS_CONTROL:
        require(london.run_command("gc", "--retention", "1s", "--force", "--timeout", "3s").returncode == 3, "gc fails for the silent site")
    paris.start_gateway()
    require(london.run_command("gc", "--timeout", "60s").returncode == 0, "gc with the default retention succeeds")
    require(len(cluster.list_entry_versions("plan.dwg")) == 3, "the bucket has all three versions")
    london.run_command("versions", "plan.dwg")
    london.run_command("restore", "plan.dwg", "--at", restore_time)
    check_equal(get_label(ana.read_file("plan.dwg")), "plan 0", "the content after the restore")


run_scenario(run_test)
