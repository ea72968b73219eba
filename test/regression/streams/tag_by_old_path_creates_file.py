#!/usr/bin/python3
"""A tag on a directory that another office has renamed creates an empty file, and ends the old path (C20, C24).

--control: ben tags the directory by its new name.
"""
from storage_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, SMBError, check_condition, log_message, require_condition, run_scenario, wait_until


def run_test(cluster):
    cluster.start_store()
    renamer, editor = cluster.add_gateway("london").connect("ana"), cluster.add_gateway("paris").connect("ben")
    renamer.make_directory("draft")
    renamer.write_file("draft/plan.dwg", b"plan")
    require_condition(wait_until(lambda: editor.read_file("draft/plan.dwg")), "paris has the file")
    editor.open("draft/plan.dwg")
    renamer.rename("draft", "issued")
    require_condition(wait_until(lambda: "issued" in editor.list_directory()), "paris has the rename")
    require_condition(wait_until(lambda: editor.read_file("draft/plan.dwg")), "the old path works")
    try:
        stream_path = "issued:tags" if IS_CONTROL else "draft:tags"
        editor.call_with_handle(stream_path, lambda handle: editor.write(handle, b"red"), access=READ_WRITE, disposition=OVERWRITE_IF)
    except SMBError as error:
        log_message("the tag is refused:", error.name)
    else:
        tag = editor.try_read_file("issued:tags")
        check_condition(tag == b"red", "the directory has the acknowledged tag", tag)
    names, content = list(editor.list_directory()), editor.try_read_file("draft/plan.dwg")
    check_condition(names == ["issued"], "no file has the old name", names)
    check_condition(content == b"plan", "the old path still works", content)


run_scenario(run_test)
