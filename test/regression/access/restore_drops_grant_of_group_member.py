#!/usr/bin/python3
"""operator-4: dana has an entry of her own on a deleted file, and reads its directory through a group. A restore must keep that entry.

The directory has since been closed to bob. --control leaves that out.
"""
import datetime

from accesslib import *

GROUP = b"\x01\x05\0\0\0\0\0\x05" + struct.pack("<I", 21) + hashlib.sha256(b"sitefs local group v1\0staff").digest()[:12] + struct.pack("<I", 1000)


def run(cluster):
    alice, dana = cluster.connect(0, "alice"), cluster.connect(0, "dana")
    alice.make_directory("project", allow_users("alice", "bob", GROUP, flags=3))
    alice.write_file("project/fees.docx", make_content("fees"), allow_users("alice", "dana"))
    cluster.drain_sites()
    restore_time = datetime.datetime.now(datetime.UTC).isoformat()
    alice.delete("project/fees.docx")
    if not IS_CONTROL:
        alice.set_acl("project", allow_users("alice", GROUP, flags=3))
    cluster.drain_sites()
    require(cluster.run_command(0, "restore", "project/fees.docx", "--at", restore_time).returncode == 0, "the restore succeeds")
    check_equal(get_label(try_call(dana.read_file, "project/fees.docx")), "fees", "dana reads the restored file")


run_scenario(run, site_count=1, config=f'[[smb.users]]\nname="dana"\nnt_hash="{ntlm.compute_nthash(PASSWORD).hex()}"\ngroups=["staff"]\n')
