#!/usr/bin/python3
"""operator10-15: after step 3 of "Restore a backup" with a kept state directory, a cut-off save from after the backup cannot be recovered.

The gateway still holds it, and `drain` counts it, but its report was only in the lost part of the feed. `sitefs conflicts` lists nothing, also after
another restart, and `recover` does not know its ID. --control makes the backup after the cut-off save.
"""
import json
import time

from cluster import IS_CONTROL, READ_WRITE, check, make_content, require, run_scenario, wait_until


def list_ids(site, command):
    return [row["id"] for row in json.loads(site.run_command(command, "--json", is_quiet=True).stdout)]


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.write_file("plan.dwg", make_content("plan"))
    site.drain_saves()
    require(IS_CONTROL or cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    handle = ana.open("plan.dwg", READ_WRITE)
    ana.read(handle)
    ana.write(handle, make_content("edit", 3000))
    site.run_command("open-files", "close", list_ids(site, "open-files")[0])
    require(wait_until(lambda: list_ids(site, "conflicts")), "the cut-off save is listed")
    report_id = list_ids(site, "conflicts")[0]
    site.drain_saves()
    require(not IS_CONTROL or cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    site.stop_gateway()
    site.write_config("firm-backup", has_empty_state=False)
    require(site.run_command("rebuild-index").returncode in (0, 3), "rebuild-index discards the index")
    site.start_gateway()
    site.run_command("verify", "--repair")
    time.sleep(10)
    site.stop_gateway()
    site.start_gateway()
    require("1 cut-off save" in site.run_command("drain").stdout, "the gateway holds the cut-off save")
    check(wait_until(lambda: list_ids(site, "conflicts"), 70, 1), "`sitefs conflicts` lists it within 70 s")
    site.run_command("conflicts", "recover", report_id)
    labels = site.connect("ana").read_labels()
    check("edit" in labels.values(), "it can be recovered", labels)


run_scenario(run_test)
