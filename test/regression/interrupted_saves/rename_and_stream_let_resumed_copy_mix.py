#!/usr/bin/python3
"""clients11-2 (B7): an overwrite is cut off. The file is renamed and gets a named stream, and its user resumes the copy at its size after a reboot.

The file must be the old or the new version. --control leaves the stream out.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_label, get_status, make_content, require, run_scenario, wait_until

OLD, NEW, PATH, NEW_PATH = make_content("old", 20000), make_content("new", 60000), "model.rvt", "model.part"


def run_test(server):
    client = server.connect(0)
    client.write_file(PATH, OLD)
    client.write(client.open(PATH, READ_WRITE, OVERWRITE_IF, 0x40), NEW[:40000])
    client.disconnect()
    require(wait_until(lambda: PATH in server.get_conflict_report()), "the cut-off save is reported")
    rebooted = server.connect(0)
    rebooted.rename(PATH, NEW_PATH)
    if not IS_CONTROL:
        rebooted.write_file(f"{NEW_PATH}:Zone.Identifier", b"[ZoneTransfer]")
    handle = rebooted.open(NEW_PATH, READ_WRITE)
    size = rebooted.query_metadata(handle).size
    statuses = get_status(rebooted.write, handle, NEW[size:], size), get_status(rebooted.close, handle)
    content = server.connect(0).read_file(NEW_PATH)
    check(content in (OLD, NEW), f"{NEW_PATH} is one version", f"{statuses}, {len(content)} bytes that begin with {get_label(content)!r}")


run_scenario(run_test, "--sites", "1", "--no-delay")
