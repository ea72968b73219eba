#!/usr/bin/python3
"""operator7-11: an export that ends before a site has listed its unstored save must still say that it lacks that save.

The store holds back paris's uploads and its status. --control lets them pass.
"""
import os
import threading
import time

from cluster import IS_CONTROL, check, make_content, run_scenario


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    is_exported = threading.Event()

    def hold_upload(request_line):
        if request_line.startswith(("PUT /firm-files/.sitefs/packs/", "PUT /firm-files/.sitefs/sites/")) and not IS_CONTROL:
            is_exported.wait(150)

    paris.proxy.on_request = hold_upload
    paris.connect("ben").write_file("model.rvt", make_content("model", 3 << 20))
    if IS_CONTROL:
        paris.drain_saves()
        time.sleep(3)
    result = london.run_command("export", f"{cluster.directory}/export")
    is_exported.set()
    check(os.path.exists(f"{cluster.directory}/export/model.rvt") or result.returncode == 3 or "paris" in result.stdout, "the export has the save, or says that it lacks it")


run_scenario(run_test)
