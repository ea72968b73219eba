#!/usr/bin/python3
"""operator10-16: after "Restore a backup", an unstored save in a kept state directory replaces another office's new save with no conflict copy.

london's unstored save builds on a version that was stored after the backup. oslo starts first, and its user saves the restored file once.
The two versions of the two buckets then have one generation. --control makes the backup after london's stored save.
"""
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario


def edit_file(client, label):
    client.read_file("plan.dwg")
    client.write_file("plan.dwg", make_content(label))


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ana = london.connect("ana")
    ana.write_file("plan.dwg", make_content("monday"))
    london.drain_saves()
    require(IS_CONTROL or cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    edit_file(ana, "tuesday")
    london.drain_saves()
    require(not IS_CONTROL or cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    london.proxy.set_online(False)
    edit_file(ana, "ana in the outage")
    for site in (london, oslo):
        site.stop_gateway()
    london.proxy.set_online(True)

    oslo.write_config("firm-backup", has_empty_state=True)
    london.write_config("firm-backup", has_empty_state=False)
    require(london.run_command("rebuild-index").returncode in (0, 3), "rebuild-index discards the index")
    oslo.start_gateway()
    oslo.run_command("verify", "--repair")
    require(oslo.run_command("verify", "--read-content").returncode == 0, "verify finds nothing")
    ben = oslo.connect("ben")
    edit_file(ben, "ben after the restore")
    oslo.drain_saves()
    london.start_gateway()
    london.drain_saves()
    time.sleep(20)  # The time for a deferred review and for the feed.
    oslo.run_command("conflicts")
    oslo.run_command("conflicts", "--auxiliary")
    oslo.run_command("versions", "plan.dwg")
    labels = ben.read_labels()
    check({"ana in the outage", "ben after the restore"} <= set(labels.values()), "both edits have a name", labels)


run_scenario(run_test)
