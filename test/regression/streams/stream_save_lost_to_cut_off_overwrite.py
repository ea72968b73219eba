#!/usr/bin/python3
"""One client writes a named stream while another begins to overwrite the file's data. The stream is flushed and closed with success.
The overwrite is then cut off, and the file keeps its data. The stream must have the acknowledged content.

--control closes the stream before the overwrite begins.
"""
from client_harness import *


def run(server):
    editor, tagger = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", make_content("version 1"))
    editor.write_file("plan.dwg:comment", b"old")
    handle = tagger.open("plan.dwg:comment", READ_WRITE)
    tagger.write(handle, b"new")
    save_stream = lambda: get_status(lambda: (tagger.flush(handle), tagger.close(handle)))
    status = save_stream() if IS_CONTROL else None
    get_status(lambda: editor.write(editor.open("plan.dwg", READ_WRITE, OVERWRITE_IF), b"version 2"))
    status = status or save_stream()
    editor.disconnect()
    time.sleep(3)
    check_equal(get_labels(server.wait_for_convergence()), {"plan.dwg": "version 1"}, "the file keeps its data")
    content = tagger.read_file("plan.dwg:comment") if tagger.exists("plan.dwg:comment") else "no stream"
    check_equal(content, b"new" if status == "STATUS_SUCCESS" else b"old", f"the stream after a save with {status}")


run_scenario(run, "--sites", "2")
