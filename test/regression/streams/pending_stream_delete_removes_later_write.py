#!/usr/bin/python3
"""The delete of a named stream waits for a reader's close. Another office's write to that stream arrives meanwhile. It must survive,
as it does in any other race with a delete (B13, C18).

--control closes the reader before the write arrives.
"""
from client_harness import IS_CONTROL, check_equal, require, run_scenario, wait_until

STREAM = "plan.dwg:notes"


def run_test(server):
    deleter, reader, colleague = server.connect(0), server.connect(0), server.connect(1)
    deleter.write_file("plan.dwg", b"drawing")
    deleter.write_file(STREAM, b"old notes")
    server.wait_for_convergence()
    server.apply_fault("partition", "site01")
    handle = reader.open(STREAM)
    deleter.delete(STREAM)
    colleague.write_file(STREAM, b"new notes")
    colleague.write_file("marker", b"later")
    server.drain(1)
    if IS_CONTROL:
        reader.close(handle)
    server.apply_fault("heal", "site01")
    require(wait_until(lambda: reader.exists("marker")), "the write reaches site01")
    if not IS_CONTROL:
        reader.close(handle)
    streams = [f"{name}:notes" for name in server.wait_for_convergence()]
    check_equal([colleague.read_file(stream) for stream in streams if colleague.exists(stream)], [b"new notes"], "that stream of every file")


run_scenario(run_test, "--sites", "2", "--no-delay")
