#!/usr/bin/python3
"""A directory that is deleted and made again in an outage keeps its ID. If a colleague has renamed the old one, the new
directory and its saves move into that, and displace the colleague's file of the same name (B8, C1, C24, C27).

--control makes the new directory under another name.
"""
from storage_harness import *

NEW_DIRECTORY = "next" if IS_CONTROL else "issue"


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london", link_arguments=[]), cluster.add_gateway("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ana.make_directory("issue")
    ana.write_file("issue/notes.txt", b"notes")
    london.drain()
    require_condition(wait_until(lambda: ben.read_file("issue/notes.txt") == b"notes"), "paris has the directory")
    cluster.set_partition(london, True)
    ben.rename("issue", "sent")
    ben.write_file("sent/plan.dwg", b"approved")
    paris.drain()
    ana.delete("issue/notes.txt")
    ana.delete("issue")
    ana.make_directory(NEW_DIRECTORY)
    ana.write_file(f"{NEW_DIRECTORY}/plan.dwg", b"draft")
    cluster.set_partition(london, False)
    london.drain()
    time.sleep(3)
    for client in ana, ben:
        paths = [f"{directory}/{name}" for directory in client.list_directory() for name in client.list_directory(directory)]
        tree = {path: client.read_file(path) for path in paths}
        expected = {"sent/notes.txt": b"notes", "sent/plan.dwg": b"approved", f"{NEW_DIRECTORY}/plan.dwg": b"draft"}  # The delete had not seen the rename.
        check_condition(tree == expected, f"{client.user} sees each save at its path", tree)


run_scenario(run_test)
