#!/usr/bin/python3
"""late4-3 (operator10-16): after "Restore a backup" with two kept state directories, one unstored save replaces the other with no conflict copy.

Both offices save one file in the outage that ends with the restore. The office with the earlier save starts first. --control starts the other first.
--seen lets oslo load the version that was stored after the backup, too.
"""
import sys
import time

from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario, wait_until

PATH = "plan.dwg"


def edit_file(client, label):
    client.read_file(PATH)
    client.write_file(PATH, make_content(label))


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ana, ben = london.connect("ana"), oslo.connect("ben")
    ana.write_file(PATH, make_content("monday"))
    london.drain_saves()
    require(wait_until(lambda: ben.read_file(PATH)), "ben loads the first version")
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    oslo.proxy.set_online("--seen" in sys.argv)
    edit_file(ana, "tuesday")
    london.drain_saves()
    if "--seen" in sys.argv:
        require(wait_until(lambda: get_label(ben.read_file(PATH)) == "tuesday"), "ben loads the second version")
        time.sleep(3)
    oslo.proxy.set_online(False)
    edit_file(ben, "ben in the outage")
    time.sleep(2)
    london.proxy.set_online(False)
    edit_file(ana, "ana in the outage")
    time.sleep(2)
    for site in london, oslo:
        site.stop_gateway()
        site.proxy.set_online(True)
        site.write_config("firm-backup", has_empty_state=False)
        require(site.run_command("rebuild-index").returncode in (0, 3), "rebuild-index discards the index")
    for site in (london, oslo) if IS_CONTROL else (oslo, london):
        site.start_gateway()
        site.run_command("verify", "--repair")
        site.drain_saves()
    time.sleep(20)  # The time for a deferred review and for the feed.
    oslo.run_command("conflicts")
    oslo.run_command("conflicts", "--auxiliary")
    oslo.run_command("versions", PATH)
    labels = oslo.connect("ben").read_labels()
    check({"ana in the outage", "ben in the outage"} <= set(labels.values()), "both edits have a name", labels)


run_scenario(run_test)
