#!/usr/bin/python3
"""A stale editor makes its temporary file by server-side copy, as `cp -p` does, rewrites all of it and renames it onto the file.

The device read no byte of the colleague's version, and the save keeps none, so that version needs a conflict copy (B3, B13, C28).
--control creates an empty temporary file.
"""
from client_harness import (
    CREATE,
    IS_CONTROL,
    READ_WRITE,
    check,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)

SIZE = 8192


def run(server):
    author, editor = server.connect_all()
    author.write_file("plan.dwg", make_content("base"))
    require(wait_until(lambda: editor.read_file("plan.dwg")), "the editor loads the base version")
    author.write_file("plan.dwg", make_content("author", SIZE))
    require(wait_until(lambda: editor.get_metadata("plan.dwg").size == SIZE), "the author's edit reaches site02")
    temporary = editor.open("plan.tmp", READ_WRITE, CREATE)
    if not IS_CONTROL:
        editor.with_handle("plan.dwg", lambda source: editor.copy_ranges(source, temporary, [(0, 0, SIZE)]))
    editor.close(temporary)
    editor.write_file("plan.tmp", make_content("editor"))
    editor.rename("plan.tmp", "plan.dwg", replace=True)
    labels = get_labels(server.wait_for_convergence())
    check("author" in labels.values(), "the author's edit has a name", (labels, server.get_conflict_report()))


run_scenario(run, "--sites", "2")
