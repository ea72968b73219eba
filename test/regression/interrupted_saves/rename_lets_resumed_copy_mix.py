#!/usr/bin/python3
"""handles4-14 (B7): an overwrite is cut off. The file's attributes or name change, and its user resumes the copy at its size after a reboot.

The file must be the old or the new version. --control leaves those changes out.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, WRITE_ATTRIBUTES, check, get_label, get_status, make_content, run_scenario

OLD, NEW, NOT_CONTENT_INDEXED = make_content("old", 20000), make_content("new", 60000), 0x2000


def run_test(server):
    client = server.connect(0)
    for path in "attribute.rvt", "renamed.rvt":
        client.write_file(path, OLD)
        client.write(client.open(path, READ_WRITE, OVERWRITE_IF, 0x40), NEW[:40000])
    client.disconnect()
    time.sleep(2)
    rebooted = server.connect(0)
    if not IS_CONTROL:
        rebooted.with_handle("attribute.rvt", lambda handle: rebooted.set_basic_info(handle, attributes=NOT_CONTENT_INDEXED), access=WRITE_ATTRIBUTES)
        rebooted.rename("renamed.rvt", "renamed.part")
    for path in rebooted.list_directory():
        handle = rebooted.open(path, READ_WRITE)
        size = rebooted.query_metadata(handle).size
        statuses = get_status(rebooted.write, handle, NEW[size:], size), get_status(rebooted.close, handle)
        content = server.connect(0).read_file(path)
        check(content in (OLD, NEW), f"{path} is one version", f"{statuses}, {len(content)} bytes that begin with {get_label(content)!r}")


run_scenario(run_test, "--sites", "1", "--no-delay")
