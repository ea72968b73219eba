#!/usr/bin/python3
"""history10-2 (C2): the version with a colleague's write to a named stream is not retained when the author of the data replaces it.

`gc` therefore deletes it after 30 days instead of 400. With --control, the colleague writes the data instead of a stream.
"""
from testlib import IS_CONTROL, check, json, make_content, require, run_scenario, wait_until


def run_test(cluster):
    ana, observer, ben = cluster.connect("site01", "ana"), cluster.connect("site01"), cluster.connect("site02", "ben")
    ana.write_file("plan.dwg", make_content("first"))
    require(wait_until(lambda: ben.read_label("plan.dwg") == "first"), "plan.dwg reaches site02")
    path = "plan.dwg" if IS_CONTROL else "plan.dwg:notes"
    ben.write_file(path, make_content("ben"))
    require(wait_until(lambda: observer.read_label(path) == "ben"), "Ben's write reaches site01")
    ana.read_file(path)
    ana.write_file("plan.dwg", make_content("second"))
    cluster.wait_for_convergence()
    versions = json.loads(cluster.run_command("site01", "versions", "--json", "plan.dwg").stdout)
    retained_flags = [version["is_retained"] for version in versions if version["user"] == "ben"]
    require(retained_flags, "`versions` lists Ben's version")
    check(all(retained_flags), "Ben's version, which Ana replaced, is retained", retained_flags)


run_scenario(run_test, "--sites", "2", "--no-delay")
