#!/usr/bin/python3
"""Another office renames a file that is open. The handle then belongs to whichever file next has the old name.

When a colleague deletes that other file, or saves it as Word does, the handle's acknowledged save is discarded:
it has no name, no conflict copy and no version in the history. When the colleague renames it, the save replaces it.
--control puts the user who renames the open file in the same office.
"""
from conflict_harness import *


def delete_file(client, directory):
    client.delete(f"{directory}/untitled.dat")


def save_with_two_renames(client, directory):
    client.write_file(f"{directory}/~WRD0001.tmp", make_content("dave 2"), CREATE)
    client.rename(f"{directory}/untitled.dat", f"{directory}/~WRL0002.tmp")
    client.rename(f"{directory}/~WRD0001.tmp", f"{directory}/untitled.dat")
    client.delete(f"{directory}/~WRL0002.tmp")


def rename_file(client, directory):
    client.rename(f"{directory}/untitled.dat", f"{directory}/bridge.dat")


def run_cases(cluster):
    alice, bob, dave = cluster.connect(1 if IS_CONTROL else 0, "alice"), cluster.connect(1, "bob"), cluster.connect(1, "dave")
    for change_other_file in (delete_file, save_with_two_renames, rename_file):
        case = change_other_file.__name__
        path = f"{case}/untitled.dat"
        alice.make_directory(case)
        alice.write_file(path, make_content("base"))
        cluster.wait_for_convergence(case)
        handle = bob.open(path, READ_WRITE)  # It shares read, write and delete, as the Linux client does.
        bob.read(handle)
        alice.rename(path, f"{case}/tower.dat")
        cluster.wait_for_convergence(case)
        dave.write_file(path, make_content("dave"), CREATE)
        change_other_file(dave, case)
        bob.write(handle, make_content("bob"))
        bob.close(handle)
        labels = cluster.wait_for_convergence(case)
        names = [name for name, label in labels.items() if label == "bob" and name.startswith(("untitled", "tower"))]
        if not check(bool(names), f"{case}: bob's acknowledged save has the old or the new name of his file", labels):
            print("      contents in the history:", sorted(filter(None, set(alice.read_labels(f"{case}/.sitefs-versions").values()))))
            print("      sitefs conflicts:", cluster.run_command(1, "conflicts").stdout)


run_scenario(run_cases, "--sites", "2")
