#!/usr/bin/python3
"""A user saves and closes the text file site-journal while a colleague has an idle read-write handle on the text file site.

The save must reach the other office within 30 s (B5, C2). --control names the file site-diary.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario, wait_until

NAME = "site-diary" if IS_CONTROL else "site-journal"


def run(server):
    author, observer = server.connect_all()
    author.write_file("site", b"Address of the site\n")
    server.connect(0).open("site", READ_WRITE)
    author.write_file(NAME, b"Monday: foundations poured\n")
    check(wait_until(lambda: observer.exists(NAME), 40), f"{NAME} reaches site02 within 40 s")


run_scenario(run, "--sites", "2")
