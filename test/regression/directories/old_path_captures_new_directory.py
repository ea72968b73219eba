#!/usr/bin/python3
"""After another office has renamed a directory, its old name cannot be reused, and deletes reach the renamed one.

--control runs the same steps with both users in one office.
"""
from conflict_harness import *


def make_directories(client, path):
    """Works like pathlib.Path.mkdir(parents=True, exist_ok=True): the whole path first, then the missing parents."""
    if get_status(client.make_directory, path) == "STATUS_OBJECT_PATH_NOT_FOUND":
        make_directories(client, os.path.dirname(path))
        client.make_directory(path)


def publish_set(client, label):
    """Fills set.new and replaces set with it. Returns the status of the rename."""
    make_directories(client, "publish/set.new/pdf")
    client.write_file(f"publish/set.new/pdf/{label}.pdf", make_content(label))
    if client.has_path("publish/set"):
        client.delete_tree("publish/set")
    return get_status(client.rename, "publish/set.new", "publish/set")


def run_cases(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(0 if IS_CONTROL else 1, "bob")

    # Case 1: two offices replace a directory in turn.
    make_directories(alice, "publish/set.new/pdf")
    cluster.wait_for_convergence("publish")
    require(publish_set(alice, "week 1") == "STATUS_SUCCESS", "alice publishes")
    cluster.wait_for_convergence("publish")
    bob.read_labels("publish")
    status = publish_set(bob, "week 2")
    check(status == "STATUS_SUCCESS", "publish: bob renames set.new to set", status)
    labels = cluster.wait_for_convergence("publish")
    check("week 2" in labels.values(), "publish: bob's new file exists", labels)

    # Case 2: one office archives a directory, and the other starts a new one under the old name.
    make_directories(alice, "archive/Plots")
    alice.write_file("archive/Plots/sheet 1.pdf", make_content("sheet 1"))
    cluster.wait_for_convergence("archive")
    bob.read_labels("archive")
    handle = bob.open("archive/Plots/sheet 1.pdf")
    if IS_CONTROL:  # An open file blocks the rename within one office.
        bob.close(handle)
    alice.rename("archive/Plots", "archive/Issue 01")
    cluster.wait_for_convergence("archive")
    if not IS_CONTROL:
        bob.close(handle)
    require(list(bob.list_directory("archive")) == ["Issue 01"], "bob's listing has no Plots")
    status = get_status(bob.make_directory, "archive/Plots")
    check(status == "STATUS_SUCCESS", "archive: bob makes a new Plots", status)
    get_status(bob.delete_tree, "archive/Plots")
    labels = cluster.wait_for_convergence("archive")
    check(labels.get("Issue 01/sheet 1.pdf") == "sheet 1", "archive: removing the new Plots leaves Issue 01", labels)


run_scenario(run_cases, "--sites", "2")
