#!/usr/bin/python3
"""operator10-1: `restore --user` exits with 0 and leaves encrypted files, although `drain` has returned in the user's office.

`restore` reads the local index, which may be up to 10 s behind the feed. The script sends `restore` as soon as `drain` has returned.
Each of ROUND_COUNT rounds has its own file. --control waits 5 s between `drain` and `restore`.
"""
import datetime
import time

from cluster import IS_CONTROL, check, get_label, make_content, require, run_scenario

ROUND_COUNT = 4
IDLE_SECONDS = 12  # An idle gateway without a sequencer reads the feed every 1.15 s.


def run_test(cluster):
    london, oslo = cluster.add_site("london"), cluster.add_site("oslo")
    ana = london.connect("ana")
    for index in range(ROUND_COUNT):
        ana.write_file(f"plan{index}.dwg", make_content("original"))
    london.drain_saves()
    for index in range(ROUND_COUNT):
        time.sleep(IDLE_SECONDS + 0.3 * index)
        path, start_time = f"plan{index}.dwg", datetime.datetime.now(datetime.timezone.utc).isoformat()
        eve = oslo.connect("eve")
        require(get_label(eve.read_file(path)) == "original", f"oslo has {path}")
        eve.write_file(path, make_content("encrypted"))
        oslo.drain_saves()
        time.sleep(5 * IS_CONTROL)
        exit_code = london.run_command("restore", "/", "--at", start_time, "--user", "eve").returncode
        time.sleep(5)
        label = get_label(ana.read_file(path))
        check(exit_code != 0 or label == "original", f"{path} is restored, or the exit code is not 0", (label, exit_code))


run_scenario(run_test)
