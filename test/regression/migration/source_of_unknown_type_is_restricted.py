#!/usr/bin/python3
"""assumptions2-7: a server other than Samba may check each directory of a path, so its files are restricted unless --source-type says otherwise.

The source is a second gateway, with a file for everyone in a closed directory. With --control that directory is open.
"""
from migration_harness import *

EVERYONE, ADMINISTRATORS = bytes.fromhex("010100000000000100000000"), bytes.fromhex("01020000000000052000000020020000")


def make_descriptor(*trustees):
    """Returns a descriptor whose protected DACL gives each of trustees full control."""
    entries = b"".join(struct.pack("<BBHI", 0, 0, 8 + len(sid), 0x1F01FF) + sid for sid in trustees)
    return struct.pack("<BBHIIII", 1, 0, 0x9004, 0, 0, 0, 20) + struct.pack("<BBHHH", 2, 0, 8 + len(entries), len(trustees), 0) + entries


def run(cluster):
    administrator = cluster.connect(1)
    administrator.make_directory("old")
    directory_descriptor = make_descriptor(EVERYONE if IS_CONTROL else ADMINISTRATORS)
    administrator.close(administrator.open("old/partners", disposition=CREATE, options=1, contexts=[(b"SecD", directory_descriptor)]))
    administrator.close(administrator.open("old/partners/accounts.txt", disposition=CREATE, contexts=[(b"SecD", make_descriptor(EVERYONE))]))
    denial = "STATUS_SUCCESS" if IS_CONTROL else "STATUS_ACCESS_DENIED"
    for source_type, expected in (None, (3, ["/old"], denial)), ("unix", (0, None, denial)), ("windows", (0, None, "STATUS_SUCCESS")):
        command = [f"{BIN_DIRECTORY}/sitefs", "migrate", f"//127.0.0.1:{cluster.ports[1]}/files/old", f"//127.0.0.1:{cluster.ports[0]}/files/{source_type}", "--json",
                   "--source-user", cluster.user, "--destination-user", cluster.user, "--work-directory", f"{cluster.directory}/work", *(["--source-type", source_type] * bool(source_type))]
        environment = {**os.environ, "SITEFS_SOURCE_PASSWORD": cluster.password, "SITEFS_DESTINATION_PASSWORD": cluster.password}
        result = wait_for_migration(subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        status = get_status(connect_reader(cluster).read_file, f"{source_type}/partners/accounts.txt")
        check_equal((result.exit_status, result.findings.get("source"), status), expected, f"exit status, finding and a user's read with the source type {source_type}")


run_migration_scenario(run)
