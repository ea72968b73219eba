#!/usr/bin/python3
"""operator10-6: after step 3 of "Restore a backup" with a kept state directory, an unstored save leaves its restricted directory, with no report.

The save's subdirectory was made after the backup. It returns as `recovered <ID>` in the volume's root, with no ACL, so every user can list and
delete its files. --control makes the subdirectory before the backup.
"""
import time

from cluster import IS_CONTROL, SMBError, check, make_content, require, run_scenario

DIRECTORY_PATH, FILE_NAME = "partners/2027", "dismissal of eve.docx"


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("partners")
    ana.set_acl("partners", ["ana"])
    if IS_CONTROL:
        ana.make_directory(DIRECTORY_PATH)
    site.drain_saves()
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    if not IS_CONTROL:
        ana.make_directory(DIRECTORY_PATH)
    site.drain_saves()
    site.proxy.set_online(False)
    ana.write_file(f"{DIRECTORY_PATH}/{FILE_NAME}", make_content("letter"))
    site.stop_gateway()
    site.proxy.set_online(True)
    site.write_config("firm-backup", has_empty_state=False)
    require(site.run_command("rebuild-index").returncode in (0, 3), "rebuild-index discards the index")
    site.start_gateway()
    site.run_command("verify", "--repair")
    site.drain_saves()
    require(site.run_command("verify", "--read-content").returncode == 0, "verify finds nothing")
    time.sleep(2)
    ana, eve = site.connect("ana"), site.connect("eve")
    paths = [path for path, label in ana.read_labels().items() if label == "letter"]
    require(len(paths) == 1, f"the save is stored once; paths={paths}")
    directory_path = paths[0].rpartition("/")[0]
    is_reported = FILE_NAME in (output := site.run_command("conflicts").stdout) or directory_path in output
    check(directory_path == DIRECTORY_PATH or is_reported, "the save is at its path, or `sitefs conflicts` names it", paths[0])
    try:
        names = list(eve.list_directory(directory_path))
    except SMBError:
        names = []
    check(not names, "eve cannot list the restricted directory", names)
    try:
        eve.delete(paths[0])
    except SMBError:
        pass
    check(ana.exists(paths[0]), "eve cannot delete the restricted file")


run_scenario(run_test)
