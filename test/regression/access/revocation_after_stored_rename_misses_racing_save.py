#!/usr/bin/python3
"""core3-4 (A12, A13): an office stores a rename, is cut off and revokes a right. A racing save at the old name stays readable.

--control: the revocation is stored before that save.
"""

from accesslib import IS_CONTROL, make_content, run_scenario

from revocation_harness import WITHOUT_BOB, check_revocation, drain_site, prepare_directories


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["tower"])
    cluster.apply_fault("partition", "site02")
    alice.rename("tower/fees.docx", "tower/confidential.docx")
    drain_site(cluster, 0)
    cluster.apply_fault("partition", "site01")
    alice.set_acl("tower/confidential.docx", WITHOUT_BOB)
    carol.write_file("tower/fees.docx", make_content("edited", 4000))
    for site_index in (0, 1) if IS_CONTROL else (1, 0):
        cluster.apply_fault("heal", f"site0{site_index + 1}")
        drain_site(cluster, site_index)
    check_revocation(cluster, ["tower"])


run_scenario(run_test)
