#!/usr/bin/python3
"""operator10-2 (operator9-3): if step 1 of "Restore a backup" is repeated after an error, `import` shows an export's copy of a restricted file to every user.

The store refuses the puts of the exported objects during the first run of that step, which still copies `copy-manifest` and exits with 0.
The second run copies those objects and skips the unchanged manifest, whose time is then before theirs. --control omits the refusal.
"""
import os
import re
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, check, get_label, make_content, require, run_scenario


def refuse_exported_objects(request_line):
    if not IS_CONTROL and request_line.startswith("PUT /firm-restored/plain/"):
        raise OSError("the proxy closes the connection")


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
    cluster.make_bucket("firm-restored")
    with open(os.environ.get("SITEFS_BACKUP_PAGE", f"{BIN_DIRECTORY}/../docs/backup.md")) as page:
        script = re.findall(r"```sh\n(.*?)```", page.read(), re.DOTALL)[1]
    first = cluster.run_shell("export RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1\n" + script, refuse_exported_objects)
    is_complete = bool(cluster.list_versions("plain/partners/salaries.csv", "firm-restored"))
    check(is_complete or first.returncode != 0, "step 1 copies everything, or its exit code is not 0", (is_complete, first.returncode))
    time.sleep(2)
    require(cluster.run_shell(script).returncode == 0, "the repeated step succeeds")
    site.write_config("firm-restored", has_empty_state=True)
    site.start_gateway()
    site.run_command("verify", "--repair")
    require(site.run_command("verify", "--read-content").returncode == 0, "verify finds nothing")
    result = site.run_command("import")
    time.sleep(4)  # The gateway reads the feed every 2 s.
    label = get_label(site.connect("eve").try_read_file("plain/partners/salaries.csv"))
    check(label != "salaries", "eve cannot read the exported copy of a restricted file", (label, result.returncode))


run_scenario(run_test)
