#!/usr/bin/python3
"""operator7-18 (G72, B8): after an overwrite of an imported `null` version while versioning was suspended, a read mixes both contents, and `import` and `verify` exit with 0.

--control overwrites the key while versioning is enabled.
"""
import time

from cluster import IS_CONTROL, check, require, run_scenario, wait_until

SIZE = 24 << 20


def set_versioning(cluster, status):
    body = f'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>{status}</Status></VersioningConfiguration>'
    require(cluster.send_request("PUT", "/firm-files", {"versioning": ""}, body.encode())[0] == 200, f"versioning becomes {status}")


def run_test(cluster):
    def put_content(content):
        require(cluster.send_request("PUT", "/firm-files/model.rvt", body=content)[0] == 200, "the put succeeds")

    set_versioning(cluster, "Suspended")  # The object gets the version ID null, like one from before versioning.
    put_content(b"1" * SIZE)
    set_versioning(cluster, "Enabled")
    site = cluster.add_site("london")
    ana = site.connect("ana")
    require(site.run_command("import").returncode == 0, "the first import succeeds")
    require(wait_until(lambda: ana.with_handle("model.rvt", lambda handle: ana.read(handle, 0, 4096))), "ana reads the header")
    if not IS_CONTROL:
        set_versioning(cluster, "Suspended")
    put_content(b"2" * SIZE)
    set_versioning(cluster, "Enabled")
    site.run_command("import")
    site.run_command("verify", "--read-content")
    time.sleep(3)
    content = ana.try_read_file("model.rvt")
    counts = {"old bytes": content.count(b"1"), "new bytes": content.count(b"2")}
    check(not all(counts.values()), "the read returns one version or fails", counts)


run_scenario(run_test)
