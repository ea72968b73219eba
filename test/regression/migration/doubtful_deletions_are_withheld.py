#!/usr/bin/python3
"""report-78: `migrate` deletes no copy for a name that may only be offline or hidden, until --confirm-deletions.

A directory is emptied, another takes the place of one, a link loses its target, a large tree vanishes, and a veto hides a file.
A real deletion beside them is applied. With --control only that happens.
"""
from migration_harness import *


def run(cluster):
    with Source(cluster) as source:
        paths = ["emptied/a", "mounted/a", "vetoed/a.mp4", "vetoed/b", "links/b", "offline/disk/a", "offline/b", "big/b", "used/deleted", "used/kept", *(f"big/tree/{index}" for index in range(1001))]
        source.write_files({path: b"content" for path in paths})
        os.symlink("../offline/disk", f"{source.root}/links/disk")
        require(source.migrate().exit_status == 0, "the first run succeeds")
        client = cluster.connect(0)
        os.remove(f"{source.root}/used/deleted")
        doubtful = [] if IS_CONTROL else ["big/tree/0", "emptied/a", "links/disk/a", "mounted/a", "vetoed/a.mp4"]
        if not IS_CONTROL:
            for index, path in enumerate(["emptied/a", "mounted", "offline/disk", "big/tree"]):
                os.rename(f"{source.root}/{path}", f"{source.directory}/removed{index}")
            source.write_files({"mounted/README": b"Mount the disk here.", "links/new": b"new"})
            with open(f"{source.directory}/smb.conf", "a") as config:
                config.write("veto files = /*.mp4/\n")
            source.process.send_signal(signal.SIGHUP)
            require(wait_until(lambda: "a.mp4" not in source.connect().list_directory("vetoed")), "Samba hides the file")
        for run_name in "second", "third":
            result = source.migrate()
            check_equal((result.exit_status, result.findings.get("not-deleted", [])), (3 if doubtful else 0, [f"/{path.split('/')[0]}" for path in doubtful]), f"result of the {run_name} run")
            check_equal([path for path in doubtful if not client.exists(path)], [], f"copies that the {run_name} run has deleted")
            check(not client.exists("used/deleted"), "a real deletion is applied")
            source.write_files({f"{directory}/{run_name}": b"new" for directory in ("emptied", "vetoed")})
        result = source.migrate("--confirm-deletions")
        expected = (0, {}) if IS_CONTROL else (3, {"hidden": ["/links/disk", "/vetoed/a.mp4"]})
        check_equal((result.exit_status, result.findings), expected, "result with --confirm-deletions")
        check_equal([path for path in doubtful if client.exists(path)], [], "copies that remain after it")


run_migration_scenario(run)
