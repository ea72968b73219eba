#!/usr/bin/python3
"""core2-5: a named stream is lost if another office renames its file to a name that the stream's office has used too (C20, B2).

--control: the cut-off office's new file has another name.
"""
from pairlib import *


def run_test(cluster):
    london, paris = cluster.start_single("london"), cluster.start_single("paris")
    ana, bob = london.connect("ana"), paris.connect("bob")
    directories = ["stream first", "new file first"]
    for directory in directories:
        ana.make_directory(directory)
        ana.write_file(f"{directory}/draft.dwg", make_content("draft"))
        require(wait_until(lambda: bob.read_file(f"{directory}/draft.dwg"), 60), "paris has the draft")
    drain_gateway(london)
    london.cut_uplink()
    for directory in directories:
        bob.rename(f"{directory}/draft.dwg", f"{directory}/plan.dwg")
        paths = ["draft.dwg:comment", "other.dwg" if IS_CONTROL else "plan.dwg"]
        for path in paths if directory == "stream first" else reversed(paths):
            ana.write_file(f"{directory}/{path}", make_content("ana's " + path))
    drain_gateway(paris)
    london.restore_uplink()
    drain_gateway(london)

    for directory in directories:
        list_streams = lambda: {name: try_read(bob, f"{directory}/{name}:comment") for name in bob.list_directory(directory)}
        has_stream = wait_until(lambda: make_content("ana's draft.dwg:comment") in list_streams().values(), 15)
        check(has_stream, f"{directory}: a file has the acknowledged stream", read_labels(bob, directory))
        london.log_command("versions", f"{directory}/draft.dwg")
    london.log_command("conflicts")


run_scenario(run_test)
