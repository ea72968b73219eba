"""An editor holds a handle of the base version, and saves through a server-side copy that a scanner reads before it is overwritten.

A read does not count as a load while the device holds an older handle (C33), so the colleague's version needs a conflict copy (B13, C28).
--control lets the scanner read the document instead of its copy.
"""
from client_harness import *


def copy_file(client, source_path, target_path):
    def copy_to(target):
        client.with_handle(source_path, lambda source: client.copy_ranges(source, target, [(0, 0, client.query_metadata(source).size)]))

    client.with_handle(target_path, copy_to, access=READ_WRITE, disposition=OVERWRITE_IF)


def run(server):
    author, editor = server.connect_all()
    author.write_file("plan.dwg", make_content("base"))
    require(wait_until(lambda: editor.get_metadata("plan.dwg").size == 4096), "the base version reaches site02")
    handle = editor.open("plan.dwg")
    editor.read(handle)
    author.write_file("plan.dwg", make_content("author", 8192))
    require(wait_until(lambda: editor.get_metadata("plan.dwg").size == 8192), "the author's edit reaches site02")
    copy_file(editor, "plan.dwg", "work.dwg")
    editor.read_file("plan.dwg" if IS_CONTROL else "work.dwg")
    editor.write_file("work.dwg", make_content("editor"))
    copy_file(editor, "work.dwg", "plan.dwg")
    editor.close(handle)
    labels = get_labels(server.wait_for_convergence())
    check("author" in labels.values(), "the author's edit has a name", labels)


run_scenario(run, "--sites", "2")
