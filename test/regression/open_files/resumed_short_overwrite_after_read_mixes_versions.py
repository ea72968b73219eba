#!/usr/bin/python3
"""clients6-14 (B7, W10): an overwrite is cut off before it has reached the previous size. Its computer reconnects, tries to resume the copy at the
file's size, reads the file as a previewer does, and tries again. The file must hold one whole version. --control omits the read.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_label, get_status, make_content, require, run_scenario, wait_until


def run_test(server):
    client, old, new = server.connect(0), make_content("old", 100000), make_content("new", 300000)

    def resume_copy():
        return get_status(client.with_handle, "survey.laz", lambda handle: client.write(handle, new[len(old):], len(old)), access=READ_WRITE)

    client.write_file("survey.laz", old)
    client.write(client.open("survey.laz", READ_WRITE, OVERWRITE_IF, 0x40), new[:50000])
    client.disconnect()
    require(wait_until(lambda: "cut off" in server.get_conflict_report()), "the overwrite is reported as cut off")
    client.reconnect()
    statuses = [resume_copy()]
    if not IS_CONTROL:
        client.read_file("survey.laz")
    statuses.append(resume_copy())
    content = server.connect(0).read_file("survey.laz")
    check(content in (old, new), "the file holds one whole version", (statuses, get_label(content), len(content)))


run_scenario(run_test, "--sites", "1", "--no-delay")
