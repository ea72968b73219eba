#!/usr/bin/python3
"""pairs5-2 (A13): a cut-off office restricts a renamed document, and the conflict copy that another office makes of it meanwhile stays readable.

--control: the revocation is stored before the copy is made.
"""

from accesslib import IS_CONTROL, check, is_denied, make_content, require, run_scenario, try_call, wait_until

from revocation_harness import WITHOUT_BOB, drain_site, prepare_directories, save_by_temporary_file


def run_test(cluster):
    alice, carol = prepare_directories(cluster, ["tower"])
    cluster.apply_fault("partition", "site02")
    save_by_temporary_file(carol, "tower", "fees.docx", "edited")
    alice.rename("tower/fees.docx", "tower/fees 2026.docx")
    alice.write_file("tower/fees.docx", make_content("new", 4000))
    drain_site(cluster, 0)
    cluster.apply_fault("partition", "site01")
    alice.set_acl("tower/fees 2026.docx", WITHOUT_BOB)
    for site_index in (0, 1) if IS_CONTROL else (1, 0):
        cluster.apply_fault("heal", f"site0{site_index + 1}")
        drain_site(cluster, site_index)
    cluster.drain_sites()
    paths = [f"tower/{name}" for name in carol.list_directory("tower") if carol.read_file(f"tower/{name}") == make_content("edited", 4000)]
    require(len(paths) == 1, f"one file has carol's save; actual: {paths}")
    bob = cluster.connect(0, "bob")
    check(wait_until(lambda: is_denied(try_call(bob.read_file, paths[0])), 10, is_required=False), f"bob cannot read {paths[0]}")


run_scenario(run_test)
