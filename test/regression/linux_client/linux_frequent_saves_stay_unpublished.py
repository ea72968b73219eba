#!/usr/bin/python3
"""A Linux process opens, updates in place and closes a file every 10 ms. It writes the elapsed seconds. After 45 s the gateway is killed.

Each write postpones the break of handle caching, so the kernel never sends CLOSE. Saves that were closed 30 s ago must be
at the other office, and those of 15 s ago must survive (S5, B1, B5). --control saves every 500 ms.
"""
import time

from guest import run_guest
from client_harness import IS_CONTROL, check, run_scenario

SCRIPT = r"""
cd /first; mkfifo /tmp/timer; exec 8<>/tmp/timer
(SECONDS=0; while [ ! -e /tmp/stop ] && printf '%04d %05d' $SECONDS $RANDOM 1<>state.txt; do read -r -t INTERVAL -u 8; done) &
call_host inspect_and_kill; touch /tmp/stop; wait
"""


def run(server):
    server.connect(0).write_file("state.txt", b"0000 00000")

    def read_seconds(site_index):
        return int(server.connect(site_index).read_file("state.txt")[:4])

    def inspect_and_kill():
        time.sleep(45)
        seconds = read_seconds(1)
        check(seconds >= 15, "site02 has a save of second 15 or later", seconds)
        server.apply_fault("kill", "site01")
        server.apply_fault("start", "site01")
        seconds = read_seconds(0)
        check(seconds >= 30, "a save of second 30 or later survives the kill", seconds)

    run_guest(server, SCRIPT.replace("INTERVAL", "0.5" if IS_CONTROL else "0.01"), host_functions=[inspect_and_kill])


run_scenario(run, "--sites", "2")
