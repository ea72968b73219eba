#!/usr/bin/python3
"""operator10-3 (operator9-3): a backup has the objects of an export that began after its instant, but not that export's record.

After step 1 of "Restore a backup", which drops user metadata, `import` exits with 0 and shows a restricted file to every user.
--control ends the export before the backup begins.
"""
import os
import re
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, call_once, check, get_label, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("partners")
    ana.set_acl("partners", ["ana"])
    ana.write_file("partners/salaries.csv", make_content("salaries"))
    site.drain_saves()
    exit_codes = []
    run_export = call_once(lambda line: True, lambda: exit_codes.append(site.run_command("export", "s3://firm-files/plain").returncode))
    if IS_CONTROL:
        run_export("")
    require(cluster.back_up_bucket(run_export).returncode == 0, "the backup succeeds")
    require(exit_codes == [0], f"the export succeeds; exit_codes={exit_codes}")
    site.stop_gateway()
    cluster.make_bucket("firm-restored")
    with open(os.environ.get("SITEFS_BACKUP_PAGE", f"{BIN_DIRECTORY}/../docs/backup.md")) as page:
        script = re.findall(r"```sh\n(.*?)```", page.read(), re.DOTALL)[1]
    require(cluster.run_shell(script).returncode == 0, "the last complete backup is copied")
    site.write_config("firm-restored", has_empty_state=True)
    site.start_gateway()
    site.run_command("verify", "--repair")
    require(site.run_command("verify", "--read-content").returncode == 0, "verify finds nothing")
    result = site.run_command("import")
    time.sleep(4)  # The gateway reads the feed every 2 s.
    label = get_label(site.connect("eve").try_read_file("plain/partners/salaries.csv"))
    check(label != "salaries", "eve cannot read the exported copy of a restricted file", (label, result.returncode))


run_scenario(run_test)
