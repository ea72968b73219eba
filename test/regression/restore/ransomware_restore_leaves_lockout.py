#!/usr/bin/python3
"""operator7-14 (G67): `restore --user` exits with 0 and prints that no change is left to undo, while that user's ACL locks everyone else out.

--control overwrites the file instead of changing its ACL.
"""
import datetime
import time

from cluster import IS_CONTROL, check, get_label, make_content, run_scenario


def run_test(cluster):
    site = cluster.add_site("london", administrators=["ana"])
    ana, eve = site.connect("ana"), site.connect("eve")
    ana.set_acl("", ["ana", "ben", "eve"])
    ana.write_file("plan.dwg", make_content("plan"))
    site.drain_saves()
    ben = site.connect("ben")
    time.sleep(3)
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(3)
    if IS_CONTROL:
        eve.write_file("plan.dwg", make_content("encrypted"))
    else:
        eve.set_acl("plan.dwg", ["eve"])
    site.drain_saves()
    result = site.run_command("restore", "/", "--at", restore_time, "--user", "eve")
    label = get_label(ben.try_read_file("plan.dwg"))
    check(label == "plan" or result.returncode == 3 or "plan.dwg" in result.stdout, "the file is restored, or restore names it", label)


run_scenario(run_test)
