#!/usr/bin/python3
"""clients6-9: a Linux mount that has opened no file renames one onto another. The target, or a named stream of the source, is open elsewhere.
The rename may fail, but the target must still exist (S27).

--control closes those handles first.
"""
from client_harness import IS_CONTROL, check, run_scenario
from guest import run_guest


def run_test(server):
    colleague = server.connect(0)
    for path in "source1", "target1", "source2", "source2:notes", "target2":
        colleague.write_file(path, path.encode())
    handles = [colleague.open(path) for path in ("target1", "source2:notes")]
    while IS_CONTROL and handles:
        colleague.close(handles.pop())
    run_guest(server, "for index in 1 2; do mv -f /first/source$index /first/target$index; done")
    for handle in handles:
        colleague.close(handle)
    tree = server.wait_for_convergence()
    for path in "target1", "target2":
        check(path in tree, f"{path} exists", tree)


run_scenario(run_test, "--sites", "2", "--no-delay")
