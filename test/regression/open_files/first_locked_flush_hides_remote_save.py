#!/usr/bin/python3
"""handles3-5 (lead-18): another site's save must stay visible if it arrives just before the first flush under a lasting lock (B5).

--control flushes before that save arrives.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check, get_labels, get_status, make_content, run_scenario

PATH = "plan.dwg"


def run_test(server):
    editor, remote = server.connect_all()
    editor.write_file(PATH, make_content("original"))
    server.wait_for_convergence()
    remote.read_file(PATH)
    handle = editor.open(PATH, READ_WRITE)
    editor.read(handle)
    editor.lock_range(handle, 1 << 30, 1)
    editor.write(handle, b"modified")
    if IS_CONTROL:
        editor.flush(handle)
    remote.write_file(PATH, make_content("remote"))
    server.drain(1)
    time.sleep(4)
    for index in range(15):
        editor.write(handle, bytes([index]), 100)
        editor.flush(handle)
        time.sleep(3)
    labels = get_labels(server.connect(0).read_tree())
    check("remote" in labels.values(), "site01 shows the save of site02 after 49 s", labels)
    print(get_status(editor.close, handle), get_labels(server.wait_for_convergence()))


run_scenario(run_test, "--sites", "2")
