#!/usr/bin/python3
"""core2-3: with a clock that is 4 minutes off in another office, `restore --at` selects wrong versions and reports success (C40).

paris is ahead: its save dates london's later ones in the future. oslo is behind: the files that are encrypted there stay so.
--control: the clocks agree.
"""
import datetime
from clock_harness import *


def run_test(cluster):
    offset_seconds = 0 if IS_CONTROL else 240
    london, paris, oslo = cluster.start_single("london"), start_with_clock_offset(cluster, "paris", offset_seconds), start_with_clock_offset(cluster, "oslo", -offset_seconds)
    ana, bob, mallory = london.connect("ana"), paris.connect("bob"), oslo.connect("mallory")
    ana.write_file("plan.dwg", make_content("original"))
    ana.write_file("site.dwg", make_content("original"))
    require(wait_until(lambda: bob.read_file("plan.dwg") and mallory.read_file("site.dwg"), 60), "the other offices load the originals")
    bob.write_file("plan.dwg", make_content("bob's edit", 5000))
    wait_for_size(ana, "plan.dwg", 5000)
    ana.read_file("plan.dwg")
    ana.write_file("plan.dwg", make_content("ana's edit"))
    time.sleep(2)
    restore_time = datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    time.sleep(2)
    ana.write_file("plan.dwg", make_content("mistake"))
    mallory.write_file("site.dwg", make_content("encrypted", 6000))
    wait_for_size(ana, "site.dwg", 6000)
    drain_gateway(london)

    london.log_command("versions", "plan.dwg")
    for path, arguments, expected in ("plan.dwg", ["plan.dwg"], "ana's edit"), ("site.dwg", ["/", "--user", "mallory"], "original"):
        result = london.log_command("restore", *arguments, "--at", restore_time)
        label = get_label(ana.read_file(path))
        check(label == expected or result.returncode != 0, f"{path} is restored to {expected!r}, or the command fails", label)


run_scenario(run_test)
