#!/usr/bin/python3
"""A stale editor makes a temporary backup by server-side copy, overwrites the file and deletes the backup. Or it queries a sparse file's ranges.

No byte of the colleague's version reached the device, so that version needs a conflict copy (B3, B13, C28). --control sends neither request.
"""
import struct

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

SET_SPARSE, QUERY_ALLOCATED_RANGES = 0x900C4, 0x940CF


def run(server):
    author, editor = server.connect_all()
    for name in ("copied.dwg", "sparse.dwg"):
        author.write_file(name, make_content("base"))
        require(wait_until(lambda name=name: editor.read_file(name)), "the editor loads the base version")
        author.write_file(name, make_content(f"author {name}", 8192))
    author.with_handle("sparse.dwg", lambda handle: author.send_control(handle, SET_SPARSE, b"\1"), access=READ_WRITE)
    require(wait_until(lambda: editor.get_metadata("sparse.dwg").attributes & 0x200), "the sparse attribute reaches site02")
    require(wait_until(lambda: all(entry.size == 8192 for entry in editor.list_directory().values())), "the author's edits reach site02")
    if not IS_CONTROL:
        source, backup = editor.open("copied.dwg"), editor.open("copied.dwg~", READ_WRITE, CREATE)
        editor.copy_ranges(source, backup, [(0, 0, 8192)])
        editor.close(source)
        editor.close(backup)
        editor.with_handle("sparse.dwg", lambda handle: editor.send_control(handle, QUERY_ALLOCATED_RANGES, struct.pack("<QQ", 0, 8192)))
    for name in ("copied.dwg", "sparse.dwg"):
        editor.write_file(name, make_content("editor"))
    if not IS_CONTROL:
        editor.delete("copied.dwg~")
    labels = get_labels(server.wait_for_convergence())
    for name in ("copied.dwg", "sparse.dwg"):
        check(f"author {name}" in labels.values(), f"the author's edit of {name} has a name", labels)


run_scenario(run, "--sites", "2")
