#!/usr/bin/python3
"""A named stream is saved through a temporary stream and a rename, with its size unchanged. Another office tags the file meanwhile.

Both changes must survive (B13, C20). --control writes the stream directly.
"""
from client_harness import IS_CONTROL, check_equal, get_label, make_content, require, run_scenario, wait_until


def run(server):
    alice, bob = server.connect_all()
    alice.write_file("plan.dwg", make_content("data"))
    alice.write_file("plan.dwg:notes", make_content("old notes"))
    server.drain(0)
    require(wait_until(lambda: get_label(bob.read_file("plan.dwg:notes")) == "old notes"), "the stream reaches the second site")
    server.apply_fault("partition", "site01")
    if IS_CONTROL:
        alice.write_file("plan.dwg:notes", make_content("new notes"))
    else:
        alice.write_file("plan.dwg:notes.new", make_content("new notes"))
        alice.rename("plan.dwg:notes.new", ":notes", replace=True)
    require(get_label(alice.read_file("plan.dwg:notes")) == "new notes", "the first site has the new stream")
    bob.write_file("plan.dwg:tag", make_content("tag"))
    server.drain(1)
    server.apply_fault("heal", "site01")
    server.wait_for_convergence()

    def read_streams():
        return [[get_label(client.read_file(f"plan.dwg:{stream}")) for stream in ("notes", "tag")] for client in (alice, bob)]

    expected = [["new notes", "tag"]] * 2
    wait_until(lambda: read_streams() == expected, 10)
    check_equal(read_streams(), expected, "both sites have both streams")


run_scenario(run, "--sites", "2", "--no-delay")
