#!/usr/bin/python3
"""pairs5-3 (A14): a cut-off office restricts its stored save. Another office makes a conflict copy of that save and renames it, and it stays readable.

--control leaves the copy at its name.
"""

from accesslib import IS_CONTROL, make_content, run_scenario

from revocation_harness import WITHOUT_BOB, check_revocation, drain_site, prepare_directories


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["tower"])
    cluster.apply_fault("partition", "site02")
    alice.write_file("tower/fees.docx", make_content("confidential", 4000))
    carol.write_file("tower/fees.docx", make_content("edited", 4000))
    drain_site(cluster, 0)
    cluster.apply_fault("partition", "site01")
    alice.set_acl("tower/fees.docx", WITHOUT_BOB)
    cluster.apply_fault("heal", "site02")
    drain_site(cluster, 1)
    if not IS_CONTROL:
        carol.rename("tower/fees (conflict site01).docx", "tower/fees of alice.docx")
        drain_site(cluster, 1)
    cluster.apply_fault("heal", "site01")
    check_revocation(cluster, ["tower"])


run_scenario(run_test)
