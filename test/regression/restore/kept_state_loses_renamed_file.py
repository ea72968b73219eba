#!/usr/bin/python3
"""operator10-7: after step 3 of "Restore a backup" with a kept state directory, a large file with an unstored rename loses its new name and content.

The file was last saved after the backup, and the gateway has all of it in its cache. The uploader needs the stored manifest, which the backup
lacks, and drops the rename as a damaged save. `drain` exits with 0. --control uses a file of 50 KB, which the uploader takes from the cache.
"""
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario

SIZE_BYTES = 50_000 if IS_CONTROL else 3 << 20


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.write_file("plan.dwg", make_content("monday", SIZE_BYTES))
    site.drain_saves()
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    ana.write_file("plan.dwg", make_content("tuesday", SIZE_BYTES))
    site.drain_saves()
    site.proxy.set_online(False)
    ana.rename("plan.dwg", "plan-final.dwg")
    require(ana.read_labels() == {"plan-final.dwg": "tuesday"}, "the file is readable in the outage")
    time.sleep(6)  # The gateway reports a delete of its last 5 s as a possibly interrupted save.
    site.stop_gateway()
    site.proxy.set_online(True)
    site.write_config("firm-backup", has_empty_state=False)
    require(site.run_command("rebuild-index").returncode in (0, 3), "rebuild-index discards the index")
    site.start_gateway()
    site.run_command("verify", "--repair")
    require(site.run_command("drain", "--timeout", "90s").returncode == 0, "drain succeeds")
    site.run_command("conflicts")
    labels = site.connect("ana").read_labels()
    check(labels.get("plan-final.dwg") == "tuesday", "the renamed file has its cached content", labels)


run_scenario(run_test)
