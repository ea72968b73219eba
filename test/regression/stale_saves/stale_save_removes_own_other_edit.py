#!/usr/bin/python3
"""core3-1: a stale save that first removes the document makes no copy if the saver's device wrote the replaced version (B13, C16, C28).

Another office has put that version at the name, so the saver has never loaded it there.
--control: the stale save renames its temporary file over the document.
"""
from pairlib import *

STYLES = ["rename aside", "delete and rename", "delete and create"]
COPY_NAME = "plan (conflict paris).dwg"


def save_document(client, directory, name, content, style):
    path, temporary, aside = (f"{directory}/{leaf}" for leaf in (name, "~WRD0001.tmp", "~WRL0002.tmp"))
    if style == "delete and create" and not IS_CONTROL:
        client.delete(path)
        client.write_file(path, content)
        return
    client.write_file(temporary, content)
    if IS_CONTROL:
        client.rename(temporary, path, True)
    elif style == "rename aside":
        client.rename(path, aside)
        client.rename(temporary, path)
        client.delete(aside)
    else:
        client.delete(path)
        client.rename(temporary, path)


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")

    def wait_for_version(path, size):
        for client in ana, bob:
            require(wait_until(lambda client=client: client.get_metadata(path).size == size, 60), f"{path} has {size} bytes within 60 s")

    def write_version(client, path, label, size):
        client.write_file(path, make_content(label, size))
        wait_for_version(path, size)

    def prepare_rename(directory):
        """ana makes bob's proposal the plan, while bob's editor has the old plan."""
        write_version(bob, f"{directory}/proposal.dwg", "bob's other edit", 5000)
        ana.read_file(f"{directory}/proposal.dwg")
        ana.rename(f"{directory}/proposal.dwg", f"{directory}/plan.dwg", True)
        wait_for_version(f"{directory}/plan.dwg", 5000)
        return "plan.dwg"

    def prepare_copy(directory):
        """Two collisions: the second updates bob's conflict copy while he has that open."""
        write_version(bob, f"{directory}/plan.dwg", "bob's first edit", 4100)
        write_version(ana, f"{directory}/plan.dwg", "ana's first edit", 4200)
        wait_for_version(f"{directory}/{COPY_NAME}", 4100)
        write_version(bob, f"{directory}/plan.dwg", "bob's other edit", 5000)
        bob.read_file(f"{directory}/{COPY_NAME}")
        write_version(ana, f"{directory}/plan.dwg", "ana's second edit", 4300)
        wait_for_version(f"{directory}/{COPY_NAME}", 5000)
        return COPY_NAME

    directories = []
    for cause, prepare in ("rename", prepare_rename), ("updated copy", prepare_copy):
        for style in STYLES:
            directories.append(directory := f"{cause}, {style}")
            ana.make_directory(directory)
            write_version(ana, f"{directory}/plan.dwg", "original", 4000)
            ana.read_file(f"{directory}/plan.dwg")
            bob.read_file(f"{directory}/plan.dwg")
            name = prepare(directory)
            drain_gateway(london)
            save_document(bob, directory, name, make_content("bob's stale save", 6000), style)
    drain_gateway(london)
    drain_gateway(paris)
    for directory in directories:
        labels = read_labels(bob, directory)
        check({"bob's other edit", "bob's stale save"} <= set(labels.values()), f"{directory}: both edits have a name", labels)
    paris.log_command("versions", f"{directories[0]}/plan.dwg")
    paris.log_command("versions", f"{directories[3]}/{COPY_NAME}")


run_scenario(run_test)
