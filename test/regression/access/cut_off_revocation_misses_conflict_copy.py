#!/usr/bin/python3
"""pairs5-3 (A14): a cut-off office revokes a right on its stored save, which another office turns into a readable conflict copy.

--control: the revocation is stored before the other office's save.
"""

from accesslib import *

from revocation_harness import WITHOUT_BOB, check_revocation, drain_site, prepare_directories


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["tower"])
    cluster.apply_fault("partition", "site02")
    alice.write_file("tower/fees.docx", make_content("confidential", 4000))
    carol.write_file("tower/fees.docx", make_content("edited", 4000))
    drain_site(cluster, 0)
    if not IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    alice.set_acl("tower/fees.docx", WITHOUT_BOB)
    if IS_CONTROL:
        drain_site(cluster, 0)
    cluster.apply_fault("heal", "site02")
    drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    check_revocation(cluster, ["tower"])


run_scenario(run_test)
