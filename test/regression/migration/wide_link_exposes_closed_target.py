#!/usr/bin/python3
"""journal-26: a link to a file or directory in a closed directory outside the share gets no readable copy.

A link to an open directory outside the share is copied. --control leaves both directories open.
"""
from migration_harness import *


def run(cluster):
    with Source(cluster, global_options="unix extensions = no", share_options="wide links = yes") as source:
        source.write_files({"../closed/inner/salaries.csv": b"salaries", "../open/logo.png": b"logo", "public/notes.txt": b"notes"})
        if not IS_CONTROL:
            os.chmod(f"{source.directory}/closed", 0o700)
        for name, target in ("salaries.csv", "closed/inner/salaries.csv"), ("inner", "closed/inner"), ("logo.png", "open/logo.png"):
            os.symlink(f"{source.directory}/{target}", f"{source.root}/public/{name}")
        result = source.migrate()
    expected = {"public/notes.txt", "public/logo.png", *(["public/salaries.csv", "public/inner/salaries.csv"] if IS_CONTROL else [])}
    check_equal(set(read_files(connect_reader(cluster))), expected, "files that an unprivileged user reads")
    check_equal((result.exit_status, result.findings.get("link")), (0, None) if IS_CONTROL else (3, ["/public/inner", "/public/salaries.csv"]), "exit status and link findings")


run_migration_scenario(run)
