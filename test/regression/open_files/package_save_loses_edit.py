#!/usr/bin/python3
"""Two sites load a document that is a directory, and each saves it by swapping in a new directory.

With --control the second site loads the first one's save, so that only its own content must remain.
"""
from client_harness import *

IS_CONTROL = "--control" in sys.argv


def save_package(client, label):
    staging = f"notes.rtfd.sb-{os.urandom(4).hex()}"
    client.make_directory(staging)
    client.make_directory(f"{staging}/notes.rtfd")
    client.write_file(f"{staging}/notes.rtfd/TXT.rtf", make_content(label))
    client.rename("notes.rtfd", f"{staging}/previous")
    client.rename(f"{staging}/notes.rtfd", "notes.rtfd")
    try:
        client.delete_tree(staging)
    except SMBError as error:
        check(False, "the staging directory can be deleted", error)


def run_case(server):
    first, second, _ = server.connect_all()
    first.make_directory("notes.rtfd")
    first.write_file("notes.rtfd/TXT.rtf", make_content("original"))
    server.wait_for_convergence()
    second.read_file("notes.rtfd/TXT.rtf")
    save_package(first, "first edit")
    server.wait_for_convergence()
    time.sleep(RECENT_ARRIVAL_SECONDS)
    if IS_CONTROL:
        second.read_file("notes.rtfd/TXT.rtf")
    save_package(second, "second edit")
    labels = get_labels(server.wait_for_convergence())
    expected = {"second edit"} if IS_CONTROL else {"first edit", "second edit"}
    check(set(filter(None, labels.values())) == expected, f"the share has {sorted(expected)}", labels)


run_scenario(run_case)
