#!/usr/bin/python3
"""During an unflushed overwrite, a colleague copies the file: it reads the last version's data and enumerates the named streams.
The list must be that version's, or else the copy lacks them (B7).

--control leaves the overwrite out.
"""
import struct

from client_harness import IS_CONTROL, OVERWRITE_IF, READ, READ_ATTRIBUTES, READ_WRITE, check, require, run_scenario

QUERY_INFO, FILE_STREAM_INFORMATION = 16, 22


def run_test(server):
    editor, colleague = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", b"version 1")
    editor.write_file("plan.dwg:AFP_Resource", b"resources")
    if not IS_CONTROL:
        editor.write(editor.open("plan.dwg", READ_WRITE, OVERWRITE_IF), b"half")
    require(colleague.read_file("plan.dwg") == b"version 1", "the colleague reads the last version")

    def query_streams(handle):
        return colleague.send_request(QUERY_INFO, struct.pack("<HBBIHHIII", 41, 1, FILE_STREAM_INFORMATION, 4096, 0, 0, 0, 0, 0) + handle + b"\0")

    for access in READ, READ_ATTRIBUTES:
        response = colleague.with_handle("plan.dwg", query_streams, access=access)
        check("AFP_Resource".encode("utf-16le") in response, f"a handle with access {access:#x} lists the stream")


run_scenario(run_test, "--sites", "1", "--no-delay")
