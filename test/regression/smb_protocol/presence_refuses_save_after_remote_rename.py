#!/usr/bin/python3
"""With share_modes_between_offices, a computer loads a drawing. Another office renames the drawing and opens it for editing.

The computer has read the file, so its open for a save in place must not be refused (U4). --control leaves out the rename.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, make_content, require, run_scenario, wait_until


def run(server):
    editor, colleague = server.connect_all()
    path = "plan.dwg" if IS_CONTROL else "plan rev B.dwg"
    colleague.write_file("plan.dwg", make_content("version 1", 65536))
    require(wait_until(lambda: editor.read_file("plan.dwg")), "the editor loads plan.dwg")
    if not IS_CONTROL:
        colleague.rename("plan.dwg", path)
    server.drain(1)
    require(wait_until(lambda: editor.exists(path)), f"{path} reaches the editor's office")
    colleague.open(path, READ_WRITE, sharing=1)
    require(wait_until(lambda: path in server.run_command(0, "open-files").stdout), "the colleague's handle is announced")
    check_equal(get_status(editor.open, path, READ_WRITE, sharing=1), "STATUS_SUCCESS", "a computer that has read the file may open it for writing")


run_scenario(run, "--sites", "2", "--gateway-config", 'directories = [{path = "/", share_modes_between_offices = true}]')
