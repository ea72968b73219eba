#!/usr/bin/python3
"""linux-2 (B7, W10): an overwrite is cut off before it has reached the previous size. Its computer reboots, gets another address, and resumes the
copy at the file's size. The file must hold one whole version. With --control the overwrite has passed the previous size.
"""
from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check, get_label, get_status, make_content, require, run_scenario, wait_until


def run_test(server):
    client, old, new = server.connect(0), make_content("old", 100000), make_content("new", 300000)
    client.write_file("survey.laz", old)
    client.write(client.open("survey.laz", READ_WRITE, OVERWRITE_IF, 0x40), new[:150000 if IS_CONTROL else 50000])
    client.disconnect()
    require(wait_until(lambda: "cut off" in server.get_conflict_report()), "the overwrite is reported as cut off")
    rebooted = server.connect(0)
    status = get_status(rebooted.with_handle, "survey.laz", lambda handle: rebooted.write(handle, new[len(old):], len(old)), access=READ_WRITE)
    content = server.connect(0).read_file("survey.laz")
    check(content in (old, new), "the file holds one whole version", (status, get_label(content), len(content)))


run_scenario(run_test, "--sites", "1", "--no-delay")
