#!/usr/bin/python3
"""Variants of leads-3: a colleague sees both names of a half-stored rename, and tags one or renames the duplicate before deleting it.
The file ends under no name (C10, B13).

--control deletes the duplicate directly.
"""
from storage_harness import *

CONTENT, SOURCE, DUPLICATE = make_content("drawing"), "plan.dwg", "plan old.dwg"
# Maps each directory to the name to tag and the last name of the duplicate.
VARIANTS = {"tag-source": (SOURCE, DUPLICATE), "tag-duplicate": (DUPLICATE, DUPLICATE), "rename": (None, "unused.dwg"), "macos": (None, ".smbdeleteAAA1")}


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    paris = cluster.add_gateway("paris")
    ben, sites = paris.connect("ben"), {name: cluster.add_gateway(name, link_arguments=["--round-trip", "400ms"]) for name in VARIANTS}
    for directory, site in sites.items():
        ana = site.connect("ana")
        ben.make_directory(directory)
        ben.write_file(f"{directory}/{SOURCE}", CONTENT)
        require_condition(wait_until(lambda: ana.read_file(f"{directory}/{SOURCE}") == CONTENT), f"{site.name} has the file")
        time.sleep(1)
        ana.rename(f"{directory}/{SOURCE}", f"{directory}/{DUPLICATE}")
        require_condition(wait_until(lambda: DUPLICATE in ben.list_directory(directory), 30, 0.002), "paris lists the new name")
        cluster.set_partition(site, True)
    time.sleep(3)
    for directory, variant in VARIANTS.items():
        require_condition(len(ben.list_directory(directory)) == 2, f"paris lists both names in {directory}")
        require_condition(ben.read_file(f"{directory}/{DUPLICATE}") == CONTENT, "the duplicate has the same content")
        tagged_name, last_name = (None, DUPLICATE) if IS_CONTROL else variant
        if tagged_name:
            ben.write_file(f"{directory}/{tagged_name}:tag", b"red")
        if last_name != DUPLICATE:
            ben.rename(f"{directory}/{DUPLICATE}", f"{directory}/{last_name}")
        ben.delete(f"{directory}/{last_name}")
    paris.drain()
    for site in sites.values():
        cluster.set_partition(site, False)
    for site in sites.values():
        site.drain()
    time.sleep(4)
    for directory in VARIANTS:
        names = list(ben.list_directory(directory))
        check_condition(any(ben.read_file(f"{directory}/{name}") == CONTENT for name in names), f"{directory} has the file under some name", names)


run_scenario(run_test)
