#!/usr/bin/python3
"""rights2-5: a new file that a cut-off office moves within its project must lose a racing revocation on that project.

On one server, either order leaves bob without access. --control creates the file at its final path.
"""
from revocation_harness import *


def run(cluster):
    alice, carol = prepare_directories(cluster, ["project"])
    cluster.apply_fault("partition", "site02")
    alice.set_acl("project", allow_users("alice", "carol", flags=3))
    alice.set_acl("project/fees.docx", WITHOUT_BOB)
    drain_site(cluster, 0)
    time.sleep(5)
    carol.write_file("project/notes.txt", make_content("notes"))  # Its put is in flight, so the later changes wait.
    carol.make_directory("project/tender")
    carol.write_file("project/tender/bid.docx" if IS_CONTROL else "project/bid.docx", make_content("bid"))
    if not IS_CONTROL:
        carol.rename("project/bid.docx", "project/tender/bid.docx")
    cluster.apply_fault("heal", "site02")
    cluster.drain_sites()
    wait_until(lambda: alice.read_file("project/tender/bid.docx"))
    result = try_call(cluster.connect(0, "bob").read_file, "project/tender/bid.docx")
    check(is_denied(result), "bob cannot read the new file", get_label(result))


run_scenario(run)
