#!/usr/bin/python3
"""Every change of a file's size reads its named streams and writes them again behind the data.

(1) A 35 MiB file with a 1 MiB resource fork must fit in an empty 64 MiB journal. (2) In an outage, an uncached file with a
Zone.Identifier stream must accept an append, and a save by truncation. --control leaves the streams out.
"""
from client_harness import *


def run(server):
    local, remote = server.connect_all()
    if not IS_CONTROL:
        local.write_file("poster.psd:AFP_Resource", os.urandom(1 << 20))
    status = get_status(local.with_handle, "poster.psd", lambda handle: local.write(handle, os.urandom(35 << 20)), access=READ_WRITE, disposition=OPEN_IF)
    check_equal(status, "STATUS_SUCCESS", "a sequential write of 35 MiB fits in the journal")
    local.delete("poster.psd")

    remote.make_directory("archive")
    for name in ("archive/appended.log", "archive/replaced.dwg"):
        remote.write_file(name, make_content(name, 3000000))
        if not IS_CONTROL:
            remote.write_file(name + ":Zone.Identifier", b"[ZoneTransfer]\r\nZoneId=3\r\n")
    server.drain(0)
    server.drain(1)
    time.sleep(5)
    server.apply_fault("partition", "site01")
    time.sleep(6)
    require(get_status(local.read_file, "archive/replaced.dwg") == "STATUS_UNEXPECTED_NETWORK_ERROR", "the file is known and not cached")
    append = lambda handle: local.write(handle, b"line", 3000000)
    replace = lambda handle: (local.set_size(handle, 0), local.write(handle, b"new"))
    check_equal(get_status(local.with_handle, "archive/appended.log", append, access=READ_WRITE), "STATUS_SUCCESS", "an append is accepted in an outage")
    check_equal(get_status(local.with_handle, "archive/replaced.dwg", replace, access=READ_WRITE), "STATUS_SUCCESS", "a save by truncation is accepted in an outage")


run_scenario(run, "--sites", "2", "--gateway-config", 'journal.max_size = "64MiB"')
