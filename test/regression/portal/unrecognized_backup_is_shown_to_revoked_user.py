#!/usr/bin/python3
"""rotation-2: Blender renames merger.blend to merger.blend1, which is no known backup name. Once that is deleted, a revoked user can see and download it.

--control uses the backup name merger.bak.
"""
from accesslib import IS_CONTROL, allow_users
from portal_harness import run


def scenario(offices):
    alice, name = offices.connect(0, "alice"), "merger.bak" if IS_CONTROL else "merger.blend1"
    alice.make_directory("P", allow_users("alice", "bob", "carol", flags=3))
    alice.write_file("P/merger.blend", b"version 0")
    offices.settle()
    alice.write_file("P/merger.blend@", b"version 1")
    alice.rename("P/merger.blend", f"P/{name}")
    alice.rename("P/merger.blend@", "P/merger.blend")
    offices.settle()
    alice.delete(f"P/{name}")
    alice.set_acl("P/merger.blend", allow_users("alice", "bob"))
    offices.settle()
    carol = offices.browse(1, "carol")
    if name in carol.get("/deleted").text or carol.get("/files", path=f"P/{name}").downloads:
        return f"carol is shown {name}"


run(scenario, site_count=2)
