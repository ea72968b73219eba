#!/usr/bin/python3
"""clients9-5: a user has two members of a package open while another office saves the package, and then reads both.

Each handle must read its version (W4, C17), and the connection must stay. --control only renames the package.
"""
import time

from client_harness import IS_CONTROL, check, check_equal, get_label, get_status, make_content, run_scenario

MEMBER_NAMES = ["index.dat", "parts/model.dat"]


def write_package(client, path, label):
    client.make_directory(path)
    client.make_directory(f"{path}/parts")
    for name in MEMBER_NAMES:
        client.write_file(f"{path}/{name}", make_content(f"{label} {name}"))


def run_test(server):
    editor, viewer = server.connect_all()
    write_package(editor, "model.pkg", "old")
    server.wait_for_convergence()
    viewer.read_file("model.pkg/parts/model.dat")
    handles = {name: viewer.open(f"model.pkg/{name}") for name in MEMBER_NAMES}
    write_package(editor, "new.tmp", "new")
    editor.rename("model.pkg", "old.tmp")
    editor.rename("new.tmp", "model.pkg")
    if not IS_CONTROL:
        editor.delete_tree("old.tmp")
    server.wait_for_convergence()
    time.sleep(2)
    for name, handle in handles.items():
        labels = []
        status = get_status(lambda: labels.append(get_label(viewer.read(handle))))
        check_equal((status, labels), ("STATUS_SUCCESS", [f"old {name}"]), f"the handle of {name} reads its version")
    with open(f"{server.directory}/site02/log") as log:
        panic_lines = [line[:200] for line in log if "panicked" in line]
    check(not panic_lines, "no request handler panics", panic_lines)


run_scenario(run_test, "--sites", "2", "--no-delay")
