#!/usr/bin/python3
"""A user opens a drawing that a colleague has saved since the user last loaded it. Nobody else has it open. The handle must
survive a lost connection of one second, as it does on the user's first open (--control).
"""
import os
import time

from client_harness import IS_CONTROL, OPEN, READ_WRITE, check_equal, get_status, make_content, require, run_scenario, wait_until


def run_test(server):
    editor, colleague, lease_key = server.connect(0), server.connect(0), os.urandom(16)
    colleague.write_file("plan.dwg", make_content("first"))
    if not IS_CONTROL:
        editor.read_file("plan.dwg")
    colleague.write_file("plan.dwg", make_content("second", 8192))
    require(wait_until(lambda: editor.list_directory()["plan.dwg"].size == 8192), "the second version is listed")
    arguments = ("plan.dwg", READ_WRITE, OPEN, 0x40, 1)
    handle = editor.open(*arguments, lease_key=lease_key, contexts=[(b"DHnQ", bytes(16)), (b"MxAc", b""), (b"QFid", b"")])
    print("granted lease state:", editor.leases[lease_key])
    editor.read(handle)
    editor.disconnect()
    time.sleep(1)
    editor.reconnect()
    check_equal(get_status(editor.open, *arguments, lease_key=lease_key, contexts=[(b"DHnC", handle)]), "STATUS_SUCCESS", "the durable reconnect succeeds")


run_scenario(run_test, "--sites", "1", "--no-delay")
