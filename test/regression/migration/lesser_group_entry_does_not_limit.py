#!/usr/bin/python3
"""rights-9: unlike a user's entry, a group's does not override those of other groups, so the source must be asked which a SID is.

A named group may read a file, and the file's group may write it. --control gives both groups the same rights.
"""
from mapped_source import *


def run(cluster):
    with Source(cluster) as source:
        add_reader(source).disconnect()
        subprocess.run(["net", "-s", f"{source.directory}/smb.conf", "groupmap", "add", "rid=2000", "unixgroup=daemon", "type=domain", "ntgroup=viewers"], check=True)
        subprocess.run(["net", "-s", f"{source.directory}/smb.conf", "cache", "flush"], check=True)
        source.write_files({"plan.dwg": b"plan"})
        entries = [(1, 6, -1), (4, 6, -1), (8, 6 if IS_CONTROL else 4, STAFF_GID), (16, 6, -1), (32, 0, -1)]
        os.setxattr(f"{source.root}/plan.dwg", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
        result = source.migrate()
        check_equal((result.exit_status, result.findings), (0, {}), "exit status and findings")
        administrator = cluster.connect(0)
        descriptor_query = struct.pack("<HBBIHHIII", 41, 3, 0, 65536, 0, 0, 0, 4, 0)
        reply = administrator.with_handle("plan.dwg", lambda handle: administrator.send_request(16, descriptor_query + handle + b"\0"), options=0x4000)
        descriptor, entry_types = reply[8:], []
        offset = struct.unpack_from("<I", descriptor, 16)[0] + 8
        for _ in range(struct.unpack_from("<H", descriptor, offset - 4)[0]):
            entry_types.append(descriptor[offset])
            offset += struct.unpack_from("<H", descriptor, offset + 2)[0]
        check_equal(set(entry_types), {0}, "the types of the copy's entries, of which 0 allows")


run_group_scenario(run)
