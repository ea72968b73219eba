#!/usr/bin/python3
"""staff-13: Deleted finds a file by the path that it shows, which starts with the share's name. --control leaves that name out."""
import sys

from portal_harness import run


def scenario(offices):
    alice, page = offices.connect(0, "alice"), offices.browse(0, "alice")
    alice.make_directory("Q")
    alice.write_file("Q/facade.dwg", b"facade")
    offices.settle()
    alice.delete("Q/facade.dwg")
    offices.settle(3)
    query = "Q/facade" if "--control" in sys.argv else "files/Q"
    if not page.get("/deleted", query=query).values("version"):
        return f"no match for {query!r}"


run(scenario, site_count=1)
