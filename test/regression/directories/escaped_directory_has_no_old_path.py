#!/usr/bin/python3
"""A client has a file open in the directory aux, through its listed name. Another office renames the directory.

A save by the old path must work (B15, C24, S12). --control uses the stored name.
"""
from client_harness import (
    IS_CONTROL,
    check_equal,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run(server):
    editor, colleague = server.connect_all()
    colleague.make_directory("aux")
    colleague.write_file("aux/plan.dwg", make_content("base"))
    require(wait_until(lambda: editor.exists("aux/plan.dwg")), "the file reaches site01")
    directory = "aux" if IS_CONTROL else next(iter(editor.list_directory()))
    editor.read(editor.open(f"{directory}/plan.dwg"))
    colleague.rename("aux", "auxiliary")
    require(wait_until(lambda: "auxiliary" in editor.list_directory()), "the rename reaches site01")
    check_equal(get_status(editor.write_file, f"{directory}/plan.dwg", make_content("edit")), "STATUS_SUCCESS", "the save by the old path works")


run_scenario(run, "--sites", "2")
