#!/usr/bin/python3
"""keys-2: an office that reaches a sequencer but not the bucket stops uploading after about 10 s, while it still receives other offices' saves.

--control keeps the office's route to the bucket.
"""
from storage_harness import *

OUTAGE_SECONDS = 40


def has_save_crossed(writer, reader, path, *size):
    content = make_content(path, *size)
    writer.write_file(path, content)
    return wait_until(lambda: reader.read_file(path) == content, 31)


def has_name(client, name):
    return wait_until(lambda: name in client.list_directory(), 31)


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    require_condition(has_save_crossed(ana, ben, "first.dwg"), "a save crosses")
    require_condition(wait_until(lambda: "site=london" in cluster.sequencers[0].read_log()), "london uses the sequencer")
    time.sleep(3)
    if not IS_CONTROL:
        london.proxy.select_fault = lambda request: ("reset",)
    outage_start_time = time.monotonic()
    while (elapsed := time.monotonic() - outage_start_time) < OUTAGE_SECONDS and has_save_crossed(ana, ben, f"plan{elapsed:.1f}.dwg"):
        time.sleep(1)
    check_condition(has_save_crossed(ben, ana, "inbound.dwg"), "london receives a save from paris")
    check_condition(elapsed >= OUTAGE_SECONDS, f"london's saves cross for {OUTAGE_SECONDS} s", f"{elapsed:.0f} s")
    check_condition(has_save_crossed(ana, ben, "first.dwg", 6 * MIB), "a new version with packs crosses")
    ana.rename("first.dwg", "renamed.dwg")
    check_condition(has_name(ben, "renamed.dwg"), "a rename of a file crosses")
    ana.make_directory("tower")
    check_condition(has_save_crossed(ana, ben, "tower/plan.dwg"), "a save in a new directory crosses")
    ana.rename("tower", "bridge")
    check_condition(has_name(ben, "bridge"), "a rename of a directory crosses")
    check_condition(has_save_crossed(ana, ben, "bridge/next.dwg"), "a save in the renamed directory crosses")


run_scenario(run_test)
