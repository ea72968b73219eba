#!/usr/bin/python3
"""operator7-11 (G66): `export` exits with 0 and no remark while the bucket itself lists acknowledged saves as unstored.

The store refuses paris's uploads, but takes its status. --control lets the uploads pass.
"""
import os
import threading
import time

from cluster import IS_CONTROL, check, make_content, require, run_scenario, wait_until


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    is_exported = threading.Event()

    def hold_upload(request_line):
        if request_line.startswith("PUT /firm-files/.sitefs/packs/") and not IS_CONTROL:
            is_exported.wait(150)

    paris.proxy.on_request = hold_upload
    paris.connect("ben").write_file("model.rvt", make_content("model", 3 << 20))
    if IS_CONTROL:
        paris.drain_saves()
        time.sleep(3)
    else:
        require(wait_until(lambda: "model.rvt" in london.run_command("unstored", "paris", is_quiet=True).stdout, 100, 2), "the bucket lists the unstored save")
    result = london.run_command("export", f"{cluster.directory}/export")
    is_exported.set()
    check(os.path.exists(f"{cluster.directory}/export/model.rvt") or result.returncode == 3 or "paris" in result.stdout, "the export has the save, or says that it lacks it")


run_scenario(run_test)
