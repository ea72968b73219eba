#!/usr/bin/python3
"""During a save, a colleague's write to a named stream of that file is refused for exceeding the limit of 32 MiB.

None of the saver's writes was refused, so the save must succeed (B10, C20, C43). --control stays within the limit.
"""
from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check_equal,
    get_label,
    get_status,
    make_content,
    run_scenario,
)


def run(server):
    editor, colleague = server.connect(0), server.connect(0)
    editor.write_file("plan.dwg", make_content("version 1"))
    handle = editor.open("plan.dwg", READ_WRITE, OVERWRITE_IF)
    editor.write(handle, make_content("version 2"))
    stream = colleague.open("plan.dwg:AFP_Resource", READ_WRITE, OVERWRITE_IF)
    get_status(colleague.write, stream, b"preview", 0 if IS_CONTROL else 40 << 20)
    get_status(colleague.close, stream)
    check_equal(get_status(editor.close, handle), "STATUS_SUCCESS", "the editor's CLOSE succeeds")
    check_equal(get_label(editor.read_file("plan.dwg")), "version 2", "the file has the save")


run_scenario(run, "--sites", "2")
