#!/usr/bin/python3
"""operator1-16: `export --sidecars` silently omits the descriptor and the named streams of the directory that it exports.

--control: the parent of that directory is exported.
"""
import pathlib

from operator_harness import IS_CONTROL, check, get_user_sid, run_scenario


def run_test(cluster):
    alice = cluster.connect(0)
    alice.make_directory("tower")
    alice.write_file("tower:comment", b"directory stream")
    alice.set_acl("tower", ["alice", "carol"])
    cluster.drain()
    output_directory = pathlib.Path(cluster.root, "export")
    cluster.run_command(0, "export", "--sidecars", "--path", "/" if IS_CONTROL else "tower", str(output_directory))
    contents = [path.read_bytes() for path in output_directory.rglob("*") if path.is_file()]
    check(any(get_user_sid("carol") in content for content in contents), "a sidecar has the descriptor of tower")
    check(b"directory stream" in contents, "a sidecar has the named stream of tower")


run_scenario(run_test, "--sites", "2", "--no-delay")
