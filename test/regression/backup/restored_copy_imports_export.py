#!/usr/bin/python3
"""operator9-3 (operator8-3, operator7-6): after step 1 of "Restore a backup", `import` shows an export's copy of a restricted file to every user.

That step drops user metadata, and copies `copy-manifest` like any other key. The exported objects arrive 3 s after it, as in any bucket
that takes longer than a second to copy. --control restores the backup's own bucket instead.
"""
import os
import re
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, check, get_label, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("partners")
    ana.set_acl("partners", ["ana"])
    ana.write_file("partners/salaries.csv", make_content("salaries"))
    site.drain_saves()
    require(site.run_command("export", "s3://firm-files/plain").returncode == 0, "the export succeeds")
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    site.stop_gateway()
    if not IS_CONTROL:
        cluster.make_bucket("firm-restored")
        with open(os.environ.get("SITEFS_BACKUP_PAGE", f"{BIN_DIRECTORY}/../docs/backup.md")) as page:
            script = re.findall(r"```sh\n(.*?)```", page.read(), re.DOTALL)[1]
        result = cluster.run_shell(script, lambda line: time.sleep(3 * line.startswith("PUT /firm-restored/plain/")))
        require(result.returncode == 0, "the last complete backup is copied")
    site.write_config("firm-backup" if IS_CONTROL else "firm-restored", has_empty_state=True)
    site.start_gateway()
    site.run_command("verify", "--repair")
    require(site.run_command("verify", "--read-content").returncode == 0, "verify finds nothing")
    result = site.run_command("import")
    time.sleep(4)  # The gateway reads the feed every 2 s.
    label = get_label(site.connect("eve").try_read_file("plain/partners/salaries.csv"))
    check(label != "salaries", "eve cannot read the exported copy of a restricted file", (label, result.returncode))


run_scenario(run_test)
