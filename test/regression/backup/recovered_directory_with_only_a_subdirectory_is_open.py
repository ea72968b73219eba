#!/usr/bin/python3
"""tree4-8 (operator10-6): after a restore with a kept state directory, `recovered <ID>` has no ACL if its unstored saves are all in a new subdirectory.

--control also saves a file directly in the directory that the backup lacks.
"""
import time

from cluster import IS_CONTROL, SMBError, check, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.make_directory("partners")
    ana.set_acl("partners", ["ana"])
    site.drain_saves()
    require(cluster.back_up_bucket().returncode == 0, "the backup succeeds")
    ana.make_directory("partners/2027")
    site.drain_saves()
    site.proxy.set_online(False)
    if IS_CONTROL:
        ana.write_file("partners/2027/index.txt", make_content("index"))
    ana.make_directory("partners/2027/dismissal of eve")
    ana.write_file("partners/2027/dismissal of eve/letter.docx", make_content("letter"))
    site.stop_gateway()
    site.proxy.set_online(True)
    site.write_config("firm-backup", has_empty_state=False)
    require(site.run_command("rebuild-index").returncode in (0, 3), "rebuild-index discards the index")
    site.start_gateway()
    site.drain_saves()
    time.sleep(2)
    eve = site.connect("eve")
    for name in site.connect("ana").list_directory(""):
        try:
            names = list(eve.list_directory(name))
        except SMBError:
            names = []
        check(not names, f"eve cannot list {name}", names)


run_scenario(run_test)
