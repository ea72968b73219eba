#!/usr/bin/python3
"""journal-26: the copy of a link admits nobody whom the directories of its target keep out, also if those are not migrated.

A link from a private directory to a public one leaves that public. With --control the targets are public.
"""
from migration_harness import *


def run(cluster):
    with Source(cluster) as source:
        source.write_files({path: b"content" for path in ["private/file", "private/directory/nested/file", "public/own/file"]})
        for link, target in ("public/file", "../private/file"), ("public/directory", "../private/directory"), ("private/own", "../public/own"):
            os.symlink(target, f"{source.root}/{link}")
        os.chmod(f"{source.root}/private", 0o755 if IS_CONTROL else 0o700)
        reader, denial = connect_reader(cluster), "STATUS_SUCCESS" if IS_CONTROL else "STATUS_ACCESS_DENIED"
        for source_path, destination, prefix in ("", "all", "all/public"), ("public", "part", "part"):
            result = source.migrate(source=source_path, destination=destination)
            check_equal((result.exit_status, result.findings.get("link")), (0, None) if IS_CONTROL else (3, ["/public/directory", "/public/file"]), "exit status and reported links")
            for path, expected in ("file", denial), ("directory/nested/file", denial), ("own/file", "STATUS_SUCCESS"):
                check_equal(get_status(reader.read_file, f"{prefix}/{path}"), expected, f"status of a read of {prefix}/{path}")


run_migration_scenario(run)
