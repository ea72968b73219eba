#!/usr/bin/python3
"""operator7-4 (E15): `verify --read-content --repair` exits with 0 although it has read a corrupt chunk, if the file is renamed during the run.

--control leaves out the rename. A write to another part of the file has the same effect as the rename.
"""
import time

from cluster import IS_CONTROL, call_once, check_equal, make_content, require, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    ana.write_file("model.rvt", make_content("model", 3 << 20))
    site.drain_saves()
    key, version_id, _ = cluster.list_versions(".sitefs/packs/")[0]
    body = bytearray(cluster.send_request("GET", f"/firm-files/{key}")[2])
    body[len(body) // 2] ^= 1
    cluster.put_object(key, bytes(body))
    cluster.delete_version(key, version_id)

    def rename_file():
        if not IS_CONTROL:
            ana.rename("model.rvt", "tower.rvt")
            site.drain_saves()
            time.sleep(3)  # The feed gets the outcome after the put.

    site.proxy.on_request = call_once(lambda line: line.startswith(f"GET /firm-files/{key}"), rename_file)
    exit_status = site.run_command("verify", "--read-content", "--repair").returncode
    require(site.proxy.on_request.was_called, "verify has read the pack")
    check_equal(exit_status, 3, "the exit status of verify")
    time.sleep(10)
    check_equal(site.run_command("verify", "--read-content").returncode, 0, "the exit status of verify 10 s after the repair")


run_scenario(run_test)
