#!/usr/bin/python3
"""A colleague empties a file. A stale editor then saves the whole old content with one edit.

The colleague's version needs a conflict copy (B3, C28). --control makes the colleague keep 100 bytes.
"""
from client_harness import IS_CONTROL, check, make_content, require, run_scenario, wait_until

BASE = make_content("base", 100000)
SIZES = [100] if IS_CONTROL else [0]


def run(server):
    author, editor = server.connect_all()
    for size in SIZES:
        name = f"list{size}.dat"
        author.write_file(name, BASE)
        require(wait_until(lambda name=name: editor.read_file(name) == BASE), "the editor loads the base version")
        author.write_file(name, BASE[:size])
        require(wait_until(lambda name=name: editor.get_metadata(name).size < len(BASE)), "the truncation reaches site02")
        editor.write_file(name, BASE[:70000] + b"edit" + BASE[70004:])
    sizes = {name: len(content) for name, content in server.wait_for_convergence().items()}
    for size in SIZES:
        check(size in sizes.values(), f"the version of {size} bytes has a name", sizes)


run_scenario(run, "--sites", "2")
