#!/usr/bin/python3
"""operator1-15: `init` accepts a store.prefix that holds the firm's objects, and `gc` with default settings then deletes versions of them.

--control: store.prefix is an unused prefix.
"""
from cluster import (
    BIN_DIRECTORY,
    IS_CONTROL,
    Site,
    check_equal,
    make_content,
    run_scenario,
)


def run_test(cluster):
    for label in "revision 1", "revision 2":
        cluster.put_object("vesper/sites/plan.dwg", make_content(label))
    site = Site(cluster, "london", "firm-files", BIN_DIRECTORY, 'prefix = "unused/"' if IS_CONTROL else 'prefix = "vesper/"')
    if site.run_command("init").returncode == 0:
        site.run_command("import")
        site.run_command("gc")
    check_equal(len(cluster.list_versions("vesper/sites/plan.dwg")), 2, "the version count of an object that sitefs did not write")


run_scenario(run_test)
