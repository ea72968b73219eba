#!/usr/bin/python3
"""late3-2: a cut-off office removes the reader bob from a directory, and then lets him list it (an entry that only directories inherit).

He must not read files that another office has created meanwhile, at any depth. --control leaves out the grant.
--single makes both changes with one request.
"""
import sys

from accesslib import FULL, IS_CONTROL, READ, allow_users, check, encode_ace, encode_descriptor, format_descriptor, is_denied, make_content, run_scenario, try_call
from revocation_harness import drain_site, prepare_directories

OBJECT_AND_CONTAINER_INHERIT, CONTAINER_INHERIT = 3, 2
PATHS = ["tender/bid.docx", "tender/drawings/plan.dwg"]


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["tender"])
    entries = [encode_ace(user, FULL, OBJECT_AND_CONTAINER_INHERIT) for user in ("alice", "carol")]
    alice.set_acl("tender", encode_descriptor([*entries, encode_ace("bob", READ, OBJECT_AND_CONTAINER_INHERIT)]))
    cluster.drain_sites()
    cluster.apply_fault("partition", "site01")
    carol.make_directory("tender/drawings")
    for path in PATHS:
        carol.write_file(path, make_content("new"))
    drain_site(cluster, 1)
    if "--single" not in sys.argv:
        alice.set_acl("tender", allow_users("alice", "carol", flags=OBJECT_AND_CONTAINER_INHERIT))
    if not IS_CONTROL:
        alice.set_acl("tender", encode_descriptor([*entries, encode_ace("bob", READ, CONTAINER_INHERIT)]))
    cluster.apply_fault("heal", "site01")
    cluster.drain_sites()
    cluster.drain_sites(3)
    later_path = "tender/drawings/later.dwg"
    carol.write_file(later_path, make_content("later"))
    print(format_descriptor(carol.get_acl("tender/drawings")))
    bob = cluster.connect(1, "bob")
    for path in *PATHS, later_path:
        check(is_denied(try_call(bob.read_file, path)), f"bob cannot read {path}")


run_scenario(run_test)
