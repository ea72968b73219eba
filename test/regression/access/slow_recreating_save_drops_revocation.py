#!/usr/bin/python3
"""rights-2: a save by delete and create keeps a cut-off office's revocation that arrives after the delete is stored, and before the new file is closed.

--control saves by temporary file.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["late"])
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    alice.set_acl("late/fees.docx", WITHOUT_BOB)
    alice.write_file("marker", b"marker")
    if IS_CONTROL:
        save_by_temporary_file(carol, "late", "fees.docx", "carol")
    else:
        carol.delete("late/fees.docx")
        handle = carol.open("late/fees.docx", READ_WRITE, CREATE)
        carol.write(handle, make_content("carol"))
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    drain_site(cluster, 0)
    wait_until(lambda: carol.read_file("marker"))
    time.sleep(2)
    if not IS_CONTROL:
        carol.close(handle)
    check_revocation(cluster, ["late"])
    check_equal(get_label(try_call(carol.read_file, "late/fees.docx")), "carol", "carol reads her save")


run_scenario(run)
