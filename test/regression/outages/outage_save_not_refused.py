#!/usr/bin/python3
"""In an outage: (1) after a refused truncation, CLOSE must fail; (2) a server-side copy of an uncached file must fail, or be readable.

--control reads the files first, so that they are cached.
"""
from client_harness import *


def run(server):
    local, remote = server.connect_all()
    remote.make_directory("archive")
    for name in ("archive/tagged.dwg", "archive/template.dwg"):
        remote.write_file(name, make_content(name, 3000000))
    remote.write_file("archive/tagged.dwg:Zone.Identifier", b"[ZoneTransfer]")
    local.write_file("plan.dwg", make_content("version 1"))
    server.drain(1)
    time.sleep(5)
    if IS_CONTROL:
        local.read_tree()
        local.read_file("archive/tagged.dwg:Zone.Identifier")
    server.apply_fault("partition", "site01")
    time.sleep(6)

    handle = local.open("archive/tagged.dwg", READ_WRITE)
    statuses = [get_status(local.set_size, handle, 0), get_status(local.write, handle, b"new"), get_status(local.close, handle)]
    check(statuses[0] == "STATUS_SUCCESS" or statuses[2] != "STATUS_SUCCESS", "CLOSE fails if the truncation was refused", statuses)

    source = local.open("archive/template.dwg")
    status = get_status(local.with_handle, "plan.dwg", lambda target: local.copy_ranges(source, target, [(0, 0, 1 << 20)]), access=READ_WRITE, disposition=OVERWRITE_IF)
    check_equal(get_status(local.read_file, "plan.dwg"), "STATUS_SUCCESS", f"plan.dwg is readable after a copy with {status}")


run_scenario(run, "--sites", "2")
