#!/usr/bin/python3
"""operator10-5: `drain` and then `export` exit with 0, and the export has neither a flushed save nor a finding about it.

A program that denies readers keeps its file open and flushes each save, so the bucket has the saves as a draft. `export` reads no drafts,
and a site does not list a stored draft as unstored. The program saves every 5 s for 35 s before the export. --control closes the file first.
"""
import time

from cluster import IS_CONTROL, READ_WRITE, check, get_label, make_content, require, run_scenario

SAVE_COUNT, SAVE_INTERVAL_SECONDS = 8, 5


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.write_file("ledger.mdb", make_content("yesterday"))
    site.drain_saves()
    handle = ana.open("ledger.mdb", READ_WRITE, sharing=0)
    ana.read(handle)
    for index in range(SAVE_COUNT):
        time.sleep(SAVE_INTERVAL_SECONDS * (index > 0))
        ana.write(handle, make_content(f"save {index}"))
        ana.flush(handle)
    if IS_CONTROL:
        ana.close(handle)
    require(site.run_command("drain", "--timeout", "60s").returncode == 0, "drain succeeds")
    exit_code = site.run_command("export", f"{cluster.directory}/archive").returncode
    with open(f"{cluster.directory}/archive/ledger.mdb", "rb") as file:
        label = get_label(file.read())
    check(exit_code != 0 or label == f"save {SAVE_COUNT - 1}", "the export has the last flushed save, or its exit code is not 0", (label, exit_code))


run_scenario(run_test)
