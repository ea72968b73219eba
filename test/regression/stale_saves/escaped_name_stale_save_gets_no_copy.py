#!/usr/bin/python3
"""A file named aux.docx or "notes." is listed under an escaped name. A stale editor saves it by that name, in Word's style.

Both edits must have a name, and the original name must still open the file (B3, B13, C28, S12, S27). --control uses the stored names.
"""
import time

from client_harness import (
    IS_CONTROL,
    RECENT_ARRIVAL_SECONDS,
    check,
    get_label,
    get_labels,
    make_content,
    require,
    run_scenario,
    wait_until,
)

NAMES = {"device": "aux.docx", "dot": "notes."}


def run(server):
    author, editor = server.connect_all()
    editor_paths = {}
    for directory, name in NAMES.items():
        author.make_directory(directory)
        author.write_file(f"{directory}/{name}", make_content("base"))
        require(wait_until(lambda directory=directory: editor.list_directory(directory)), "the file reaches site02")
        editor_paths[directory] = f"{directory}/{name if IS_CONTROL else next(iter(editor.list_directory(directory)))}"
        require(get_label(editor.read_file(editor_paths[directory])) == "base", "the editor loads the base version")
        author.write_file(f"{directory}/{name}", make_content("author"))
    server.drain(0)
    time.sleep(RECENT_ARRIVAL_SECONDS)
    for directory, path in editor_paths.items():
        editor.write_file(f"{directory}/~WRD0001.tmp", make_content("editor"))
        editor.rename(path, f"{directory}/~WRL0002.tmp")
        editor.rename(f"{directory}/~WRD0001.tmp", path)
        editor.delete(f"{directory}/~WRL0002.tmp")
    for directory, name in NAMES.items():
        labels = get_labels(server.wait_for_convergence(directory))
        check({"author", "editor"} <= set(labels.values()), f"both edits of {name!r} have a name", labels)
        check(author.exists(f"{directory}/{name}"), f"{name!r} still opens the file")


run_scenario(run, "--sites", "2")
