#!/usr/bin/python3
"""operator1-6: `gc --release` and `export --path` select the wrong one of two names that differ only in U+00B5 and U+03BC, and `export` writes the internal name.

--control: the second name has another stem.
"""
import pathlib

from operator_harness import (
    IS_CONTROL,
    check_equal,
    get_label,
    get_labels,
    make_content,
    run_scenario,
)


def run_test(cluster):
    other_name, name = "10 \u00b5m.txt", "20 \u03bcm.txt" if IS_CONTROL else "10 \u03bcm.txt"
    for user in "alice", "bob":
        client = cluster.connect(0, user)
        client.read_tree()
        client.write_file(other_name, make_content(f"other file by {user}"))
        client.write_file(name, make_content(f"selected file by {user}"))
        cluster.drain(delay=3)

    def export_labels(path, directory_name):
        output_directory = pathlib.Path(cluster.root, directory_name)
        cluster.run_command(0, "export", "--path", path, str(output_directory))
        return {file.name: get_label(file.read_bytes()) for file in output_directory.iterdir()}

    check_equal(export_labels("/", "all"), get_labels(client.read_tree()), "the export has the names of the share")
    check_equal(export_labels(name, "one"), {name: "selected file by bob"}, "--path exports the selected file")
    cluster.run_command(0, "gc", "--retention", "1s", "--force", "--release", name, "--older-than", "1s")
    cluster.drain(delay=2)
    for path, expected_users in (other_name, ["bob", "alice"]), (name, ["bob"]):
        check_equal([version["user"] for version in cluster.query_json(0, "versions", path)], expected_users, f"the authors in the history of {path!a}")


run_scenario(run_test, "--sites", "2", "--no-delay")
