#!/usr/bin/python3
"""A repeated migration applies the source's changes, and neither replaces nor deletes what was changed at the destination."""
from migration_harness import *

NAMES = ["same", "source-edit", "read-only", "same-time", "both-edit", "disguised-edit", "destination-edit", "source-delete", "edit-and-delete", "destination-delete", "case",
         "becomes-directory", "becomes-file/inside", "removed/nested/old", "removed-but-used/old", "tagged"]


def make_files(names, label):
    return {name: make_content(f"{name} {label}") for name in names}


def run(cluster):
    os.umask(0)
    with Source(cluster) as source:
        os.chmod(source.root, 0o777)
        expected = make_files(NAMES, "1")
        source.write_files(expected)
        old, user = source.connect(), cluster.connect(1)
        old.with_handle("read-only", lambda handle: old.set_basic_info(handle, attributes=1), access=WRITE_ATTRIBUTES)
        check_equal(source.migrate().exit_status, 0, "exit status of the first run")
        cluster.wait_for_convergence()

        for name in "source-delete", "edit-and-delete", "case", "becomes-directory", "becomes-file/inside", "removed/nested/old", "removed-but-used/old":
            subprocess.run(["rm", "-r", f"{source.root}/{name.split('/')[0]}"], check=True)
            del expected[name]
        changes = make_files(["source-edit", "read-only", "both-edit", "disguised-edit", "both-new", "CASE", "becomes-directory/inside", "becomes-file"], "2")
        source.write_files(changes, write_time=1_700_000_000)
        source.write_files(make_files(["same-time"], "2"))
        os.setxattr(f"{source.root}/tagged", "user.DosStream.tag:$DATA", b"red\0")
        expected |= changes
        conflicts = [] if IS_CONTROL else ["both-edit", "both-new", "disguised-edit"]
        if not IS_CONTROL:
            edits = make_files([*conflicts, "destination-edit", "edit-and-delete", "removed-but-used/new"], "by the user")
            for name, content in edits.items():
                if user.exists(name):
                    user.read_file(name)
                user.write_file(name, content, write_time=to_filetime(1_600_000_000) if name == "disguised-edit" else 0)
            user.read_file("destination-delete")
            user.delete("destination-delete")
            del expected["destination-delete"]
            expected |= edits | {f"{name} (migrated)": changes[name] for name in conflicts}
            cluster.wait_for_convergence()

        result = source.migrate("--quick")
        check_equal(result.exit_status, 3, "exit status of a quick second run")
        check_equal(result.findings.get("conflict", []), [f"/{name}" for name in conflicts], "reported conflicts")
        check_equal(result.findings.get("missing-at-destination"), None if IS_CONTROL else ["/destination-delete"], "reported as missing")
        check_equal(get_labels(read_files(cluster.connect(0))), get_labels(expected), "files after the second run")
        check_equal(source.migrate().counts["copied_count"], 1, "files that only a comparison of all bytes copies")
        check_equal(source.migrate("--read-content").exit_status, 0 if IS_CONTROL else 3, "exit status of a run that reads both ends")
        expected |= make_files(["same-time"], "2")
        tree = cluster.wait_for_convergence()
        check({name: content for name, content in tree.items() if content} == expected and "removed/" not in tree, "both sites have the expected tree")
        check_equal(user.read_file("tagged:tag"), b"red", "a stream that was added without a new write time")
        check_equal(cluster.get_conflict_report(), "No conflicts.", "conflicts at the gateway")

        subprocess.run(["find", source.root, "-mindepth", "1", "-delete"], check=True)
        check_equal(source.migrate().exit_status, 1, "exit status for a source that has become empty")
        check(cluster.wait_for_convergence() == tree, "an empty source deletes nothing")


run_migration_scenario(run)
