#!/usr/bin/python3
"""An outage begins while a new version is being fetched. Listings give its size, and opens get the previous version.

smbclient's tar must fail or deliver one version (B7, B9, C12). --control lets the fetch finish before the outage.
"""
import subprocess
import tarfile

from client_harness import (
    IS_CONTROL,
    READ_ATTRIBUTES,
    WRITE_ATTRIBUTES,
    check,
    get_label,
    make_content,
    require,
    run_scenario,
    wait_until,
)

OLD, NEW = make_content("version 1", 3000000), make_content("version 2", 2900000)


def run(server):
    (client, author), observer = server.connect_all(), server.connect(0)
    client.write_file("plan.dwg", OLD)
    require(wait_until(lambda: author.read_file("plan.dwg") == OLD), "version 1 reaches site02")
    if not IS_CONTROL:  # Socket buffers would take the whole file within 0.1 s, whatever the download limit.
        server.apply_fault("slow-store", "store")
    author.write_file("plan.dwg", NEW)
    # An open that only queries the file would wait for the fetch.
    require(wait_until(lambda: observer.with_handle("plan.dwg", observer.query_metadata, access=READ_ATTRIBUTES | WRITE_ATTRIBUTES).size == len(NEW), 30, 0.005), "site01 learns of version 2")
    if IS_CONTROL:
        require(wait_until(lambda: client.read_file("plan.dwg") == NEW), "site01 fetches version 2")
    server.apply_fault("partition", "site01")
    server.apply_fault("restore-store", "store")
    archive_path = f"{server.directory}/backup.tar"
    command = ["smbclient", "-s", "/dev/null", "//127.0.0.1/files", "-p", str(server.ports[0]), "-U", f"{server.user}%{server.password}"]
    if subprocess.run([*command, "-Tc", archive_path], timeout=60, check=False).returncode:
        require(not IS_CONTROL, "smbclient works")
        return
    with tarfile.open(archive_path) as archive:
        content = archive.extractfile("./plan.dwg").read()
    require(IS_CONTROL or content != NEW, "the outage interrupts the fetch")
    check(content in (OLD, NEW), "the archive has one whole version", f"{len(content)} bytes of {get_label(content)}")


run_scenario(run, "--sites", "2", "--no-sequencer", "--gateway-config", 'store.download_limit = "12 Mbit/s"')
