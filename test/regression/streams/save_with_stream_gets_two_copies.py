#!/usr/bin/python3
"""Alice has a file's data and a named stream open. Another office saves both, and the save arrives. Alice writes both and closes them.

Bob's one save must get one copy, with his data and his stream (C16). --control cuts Alice's office off until she has closed.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, require, run_scenario, wait_until


def check_collision(server, directory, suffixes):
    alice, observer, bob = server.connect(0), server.connect(0), server.connect(1)
    paths = [f"{directory}/plan.dwg{suffix}" for suffix in suffixes]
    alice.make_directory(directory)
    for path in sorted(paths):
        alice.write_file(path, b"old")
    server.wait_for_convergence()
    handles = [alice.open(path, READ_WRITE) for path in paths]
    for handle, path in zip(handles, paths, strict=True):
        alice.read(handle)
        bob.read_file(path)
    if IS_CONTROL:
        server.apply_fault("partition", "site01")
    for path in paths:
        bob.with_handle(path, lambda handle: bob.write(handle, b"bob"), access=READ_WRITE)
    require(IS_CONTROL or wait_until(lambda: all(observer.read_file(path) == b"bob" for path in paths)), "Bob's save arrives")
    for handle in handles:
        alice.write(handle, b"alice")
    for handle in handles:
        alice.close(handle)
    if IS_CONTROL:
        server.apply_fault("heal", "site01")
    files = {name: (data, bob.read_file(f"{directory}/{name}:notes")) for name, data in server.wait_for_convergence(directory).items()}
    check_equal(files, {"plan.dwg": (b"alice", b"alice"), "plan (conflict site02).dwg": (b"bob", b"bob")}, directory)


def run(server):
    check_collision(server, "data_closed_first", ["", ":notes"])
    check_collision(server, "stream_closed_first", [":notes", ""])


run_scenario(run, "--sites", "2", "--no-delay")
