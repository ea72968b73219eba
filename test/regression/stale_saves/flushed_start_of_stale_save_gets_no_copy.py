#!/usr/bin/python3
"""Alice saves a file. Carol, who has an older version, flushes the start of her save in place. Bob, who has that version too,
overwrites the file before Carol finishes. Each of the three saves must be whole in some file (B13, C28).

--control leaves Carol's FLUSH out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, run_scenario

PATH, FIRST_PART_BYTES = "plan.dwg", 1000


def run(server):
    alice, bob, carol = (server.connect(0) for _ in range(3))
    contents = {name: make_content(name) for name in ("alice", "bob", "carol")}
    alice.write_file(PATH, make_content("original"))
    bob.read_file(PATH)
    carol.read_file(PATH)
    alice.write_file(PATH, contents["alice"])
    handle = carol.open(PATH, READ_WRITE)
    carol.write(handle, contents["carol"][:FIRST_PART_BYTES])
    if not IS_CONTROL:
        carol.flush(handle)
    carol.write(handle, contents["carol"][FIRST_PART_BYTES:], FIRST_PART_BYTES)
    bob.write_file(PATH, contents["bob"])
    carol.close(handle)
    stored_contents = server.wait_for_convergence().values()
    check_equal([name for name, content in contents.items() if content not in stored_contents], [], "saves that are in no file")


run_scenario(run, "--sites", "1", "--no-delay")
