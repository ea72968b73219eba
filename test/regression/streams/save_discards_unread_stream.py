#!/usr/bin/python3
"""history10-1 (B13, C19, C20): a save or delete removes a colleague's unread write to a named stream, with no copy and no notice.

Ana loads four documents and their stream `notes`. Ben rewrites each stream in another office, and that arrives. Ana then overwrites,
replaces or deletes each document. With --control, Ana's office is partitioned meanwhile, so the same requests race.
"""
from testlib import IS_CONTROL, check, json, make_content, require, run_scenario, wait_until

STYLES = "overwrite", "replace", "replace_with_loaded_stream", "delete"


def run_test(cluster):
    ana, observer, ben = cluster.connect("site01", "ana"), cluster.connect("site01"), cluster.connect("site02", "ben")
    for style in STYLES:
        ana.make_directory(style)
        ana.write_file(f"{style}/plan.dwg", make_content("first"))
        ana.write_file(f"{style}/plan.dwg:notes", make_content("base"))
    cluster.drain()
    require(wait_until(lambda: all(ben.read_label(f"{style}/plan.dwg:notes") == "base" for style in STYLES)), "the streams reach site02")
    if IS_CONTROL:
        cluster.apply_fault("partition", "site01")
    for style in STYLES:
        ben.write_file(f"{style}/plan.dwg:notes", make_content("ben"))
    cluster.drain("site02")
    require(IS_CONTROL or wait_until(lambda: all(observer.read_label(f"{style}/plan.dwg:notes") == "ben" for style in STYLES)), "Ben's writes reach site01")
    ana.write_file("overwrite/plan.dwg", make_content("second"))
    ana.delete("delete/plan.dwg")
    for style in "replace", "replace_with_loaded_stream":
        ana.write_file(f"{style}/save.tmp", make_content("second"))
        if style == "replace_with_loaded_stream":
            ana.write_file(f"{style}/save.tmp:notes", make_content("base"))
        ana.rename(f"{style}/save.tmp", f"{style}/plan.dwg", True)
    if IS_CONTROL:
        cluster.apply_fault("heal", "site01")
    cluster.wait_for_convergence()
    reports = json.loads(cluster.run_command("site01", "conflicts", "--json").stdout) or []
    for style in STYLES:
        notes = {name: observer.read_label(f"{style}/{name}:notes") for name in observer.list_directory(style)}
        is_reported = any(report["path"].startswith(f"{style}/") for report in reports)
        check("ben" in notes.values() or is_reported, f"{style}: Ben's write is in a listed file, or is reported", notes)


run_scenario(run_test, "--sites", "2", "--no-delay")
