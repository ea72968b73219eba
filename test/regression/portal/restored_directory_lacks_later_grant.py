#!/usr/bin/python3
"""staff-2: a restore on the page makes directories again with the grants that their parent has gained since. The command names who lacks those.

A directory whose inheritance is disabled gets none. --control grants before the directories are made.
"""
import datetime
import time

from accesslib import IS_CONTROL, allow_users, is_denied, try_call
from portal_harness import run


def scenario(offices):
    alice, page = offices.connect(0, "alice"), offices.browse(0, "alice")
    alice.make_directory("P", allow_users("alice", *(["bob"] if IS_CONTROL else []), flags=3))
    directories, paths = ["P/site", "P/site/plans", "P/private", "P/other"], ["P/site/plans/plan.dwg", "P/private/fees.xlsx", "P/other/notes.txt"]
    for directory in directories:
        alice.make_directory(directory, allow_users("alice", flags=3) if directory == "P/private" else None)
    for path in paths:
        alice.write_file(path, b"content")
    offices.settle()
    restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(1)
    for path in *paths, *reversed(directories):
        alice.delete(path)
    offices.settle()
    alice.set_acl("P", allow_users("alice", "bob", flags=3))
    offices.settle()
    for path in paths[:2]:
        page.post("/restore", version=page.get("/files", path=path).values("version")[-1])
    output = offices.run_command(0, "restore", "P/other", "--at", restore_time).stdout
    offices.settle()
    bob = offices.connect(1, "bob")
    results = [try_call(bob.list_directory, "P/site/plans"), try_call(bob.read_file, paths[0]), is_denied(try_call(bob.read_file, paths[1])), "bob" in output]
    assert alice.read_file(paths[1]) == b"content"
    if results != [["plan.dwg"], b"content", True, not IS_CONTROL]:
        return f"results are {results}; the command printed {output}"


run(scenario)
