#!/usr/bin/python3
"""leads-25: `.sitefs-versions` lists a save once more after a move of its file to another directory.

--control renames the file within its directory.
"""
from storage_harness import *


def run_test(cluster):
    cluster.start_store()
    london = cluster.add_gateway("london")
    client, names = london.connect(), ["sketch.dwg" if IS_CONTROL else "drafts/plan.dwg", "plan.dwg"]
    client.make_directory("drafts")
    client.write_file(names[0], make_content("first"))
    london.drain()
    for source, destination in itertools.pairwise(names):
        client.rename(source, destination)
        london.drain()
    client.write_file("plan.dwg", make_content("second"))
    london.drain()
    directory = ".sitefs-versions/plan.dwg"
    labels = [get_label(client.read_file(f"{directory}/{name}")) for name in client.list_directory(directory)]
    require_condition("first" in labels, "the earlier save is listed")
    check_condition(labels == ["first"], "the earlier save is listed once", labels)


run_scenario(run_test)
