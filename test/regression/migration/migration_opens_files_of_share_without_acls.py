#!/usr/bin/python3
"""rights3-5 (migrate-7): some Samba options hide a file's Unix permissions from a client, although the server still enforces them.

`migrate` on the server must keep such a file closed, or report a problem. --control leaves out the options.
"""
from migration_harness import *

SHARE_OPTIONS = {
    "no-acl-support": "nt acl support = no",
    "default-acl": "acl_xattr:ignore system acls = yes\nacl_xattr:default acl style = everyone",
}


def run(cluster):
    for name, options in SHARE_OPTIONS.items():
        with Source(cluster, share_options="" if IS_CONTROL else options) as source:
            source.write_files({"salaries.csv": b"salaries", "notice.txt": b"notice"})
            os.chmod(f"{source.root}/salaries.csv", 0o600)
            subprocess.run(["pdbedit", "-s", f"{source.directory}/smb.conf", "-a", "-t", "-u", "nobody"], input="secret\n" * 2, text=True, check=True, stdout=subprocess.DEVNULL)
            source_user = Client(source.port, "nobody", "secret", "old")
            require(source_user.read_file("notice.txt") == b"notice", "an unprivileged user reads the open file at the source")
            require(get_status(source_user.read_file, "salaries.csv") == "STATUS_ACCESS_DENIED", "that user cannot read the private file at the source")
            result = source.migrate(destination=name)
        status = get_status(connect_reader(cluster).read_file, f"{name}/salaries.csv")
        check(status != "STATUS_SUCCESS" or result.exit_status == 3, f"{name}: the copy is closed, or the run has a problem", (status, result.exit_status, result.findings))


run_migration_scenario(run)
