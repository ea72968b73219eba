#!/usr/bin/python3
"""operator7-19 (E16, D6): `verify --repair` never repairs an entry object whose current version is an older one, although it says that it has asked for that.

The tombstone of one file is lost, and an earlier object of another is copied over its current one. --control puts delete markers on both keys instead.
"""
import time

from cluster import IS_CONTROL, check, check_equal, make_content, require, run_scenario, wait_until


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    for name in ("deleted.dwg", "plan.dwg"):
        ana.write_file(name, make_content("first"))
    site.drain_saves()
    ana.delete("deleted.dwg")
    ana.write_file("plan.dwg", make_content("second"))
    site.drain_saves()
    time.sleep(3)
    tombstone_key, tombstone_id, _ = cluster.list_entry_versions("deleted.dwg")[0]
    plan_key, first_id, _ = cluster.list_entry_versions("plan.dwg")[-1]
    if IS_CONTROL:
        cluster.delete_version(tombstone_key, None)
        cluster.delete_version(plan_key, None)
    else:
        cluster.delete_version(tombstone_key, tombstone_id)
        cluster.put_object(plan_key, cluster.send_request("GET", f"/firm-files/{plan_key}", {"versionId": first_id})[2])
    require(site.run_command("verify", "--repair").returncode == 3, "verify finds the damage")
    check(wait_until(lambda: site.run_command("verify", "--repair", is_quiet=True).returncode == 0, 35, 10), "the findings go away")
    cluster.back_up_bucket()
    cluster.restore_backup()
    check_equal(site.connect("ana").read_labels(), {"plan.dwg": "second"}, "the files of a backup that was made after the repair")


run_scenario(run_test)
