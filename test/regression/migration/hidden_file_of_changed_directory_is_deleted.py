#!/usr/bin/python3
"""report-78: `migrate` keeps the copy of a file that Samba begins to hide while its directory also changes.

It runs on the server, where a real deletion is still applied, and as on another host. --control sets no veto.
"""
from migration_harness import *


def run(cluster):
    client = cluster.connect(0)
    for host in "local", "remote":
        with Source(cluster) as source:
            source.write_files({path: b"content" for path in ["project/visit.mp4", "project/deleted.dwg", "project/kept.dwg"]})
            require(source.migrate(destination=host).exit_status == 0, "the first run succeeds")
            os.remove(f"{source.root}/project/deleted.dwg")
            if not IS_CONTROL:
                with open(f"{source.directory}/smb.conf", "a") as config:
                    config.write("veto files = /*.mp4/\n")
                source.process.send_signal(signal.SIGHUP)
                require(wait_until(lambda source=source: "visit.mp4" not in source.connect().list_directory("project")), "Samba hides the file")
            result = source.migrate(destination=host, is_remote=host == "remote" and not IS_CONTROL)
            check(client.exists(f"{host}/project/visit.mp4"), f"{host}: the copy of the hidden file stays")
            check_equal(result.exit_status, 0 if IS_CONTROL else 3, f"{host}: exit status")
            check_equal(client.exists(f"{host}/project/deleted.dwg"), host == "remote" and not IS_CONTROL, f"{host}: the copy of the deleted file stays")
            check_equal("source" in result.findings, host == "remote" and not IS_CONTROL, f"{host}: the run reports that it cannot see the server's disk")


run_migration_scenario(run)
