#!/usr/bin/python3
"""A named stream that races two renames of its file, or a rename and the reuse of the old name, is lost.

--control makes only the first rename.
"""
from conflict_harness import *


def run_cases(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("cases")
    cases = [(f"cases/{step}-by-{renamer.user}", step, renamer, tagger) for step in ("move", "reuse") for renamer, tagger in ((alice, bob), (bob, alice))]
    for directory, *_ in cases:
        alice.make_directory(directory)
        alice.make_directory(f"{directory}/archive")
        alice.write_file(f"{directory}/scan.pdf", make_content("base"))
    cluster.wait_for_convergence("cases")
    cluster.apply_fault("partition", 1)
    final_paths = []
    for directory, step, renamer, tagger in cases:
        tagger.write_file(f"{directory}/scan.pdf:comment", make_content("comment", 200))
        final_paths.append(f"{directory}/survey.pdf")
        renamer.rename(f"{directory}/scan.pdf", final_paths[-1])
        if step == "move" and not IS_CONTROL:
            final_paths[-1] = f"{directory}/archive/survey.pdf"
            renamer.rename(f"{directory}/survey.pdf", final_paths[-1])
        elif not IS_CONTROL:
            renamer.write_file(f"{directory}/scan.pdf", make_content("next scan"))
    require(cluster.drain_site(0), "site index 0 drains")
    cluster.apply_fault("heal", 1)
    cluster.wait_for_convergence("cases")
    for path in final_paths:
        labels = [client.read_label(path + ":comment") for client in (alice, bob)]
        check(labels == ["comment"] * 2, f"{path} has the stream at both sites", labels)


run_scenario(run_cases, "--sites", "2")
