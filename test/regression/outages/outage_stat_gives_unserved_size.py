#!/usr/bin/python3
"""Long after an outage is detected, an open for attributes still gives the size of the version that was being fetched.

Opens for reading get the previous version, so rclone's multi-thread copy succeeds with that version cut to the other's size,
and its plain copy fails. Both must deliver one whole version (B7, B9, C12). --control lets the fetch finish before the outage.
"""
import pathlib
import subprocess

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
# rclone uses several threads from 256 MiB by default.
COPY_OPTIONS = {"plain": [], "multi-thread": ["--multi-thread-cutoff", "1M", "--multi-thread-chunk-size", "1M"]}


def run(server):
    (client, author), observer = server.connect_all(), server.connect(0)
    client.write_file("plan.dwg", OLD)
    require(wait_until(lambda: author.read_file("plan.dwg") == OLD), "version 1 reaches site02")
    if not IS_CONTROL:  # Socket buffers would take the whole file within 0.1 s, whatever the download limit.
        server.apply_fault("slow-store", "store")
    author.write_file("plan.dwg", NEW)
    # An open that only queries the file would wait for the fetch.
    require(wait_until(lambda: observer.with_handle("plan.dwg", observer.query_metadata, access=READ_ATTRIBUTES | WRITE_ATTRIBUTES).size == len(NEW), 60, 0.005), "site01 learns of version 2")
    if IS_CONTROL:
        require(wait_until(lambda: client.read_file("plan.dwg") == NEW, 60), "site01 fetches version 2")
    server.apply_fault("partition", "site01")
    server.apply_fault("restore-store", "store")
    served = NEW if IS_CONTROL else OLD
    require(wait_until(lambda: client.read_file("plan.dwg") == served), "the outage serves the last whole version")
    wait_until(lambda: client.list_directory()["plan.dwg"].size == len(served), 15)
    size = client.get_metadata("plan.dwg").size
    check(size == len(served), f"an open for attributes gives the served size {len(served)}", size)
    password = subprocess.check_output(["rclone", "obscure", server.password], text=True).strip()
    source = f":smb,host=127.0.0.1,port={server.ports[0]},user={server.user},pass='{password}':files/plan.dwg"
    for name, options in COPY_OPTIONS.items():
        destination = pathlib.Path(server.directory, name)
        command = ["rclone", "--config", "/dev/null", "--retries", "1", "--low-level-retries", "1", "copyto", *options, source, destination]
        exit_status = subprocess.run(command, timeout=60, check=False).returncode
        content = destination.read_bytes() if destination.exists() else b""
        check(content == served, f"rclone's {name} copy has the served version", f"exit status {exit_status}, {len(content)} bytes of {get_label(content)!r}")


run_scenario(run, "--sites", "2", "--no-sequencer", "--gateway-config", 'store.download_limit = "6 Mbit/s"')
