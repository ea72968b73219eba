#!/usr/bin/python3
"""clients6-10: the delete of a file, or of a directory's named stream, waits for a reader's close. Another office's write to
a named stream arrives meanwhile, and must survive."""
from client_harness import check_equal, require, run_scenario, wait_until


def run_test(server):
    deleter, reader, colleague = server.connect(0), server.connect(0), server.connect(1)
    deleter.write_file("plan.dwg", b"drawing")
    deleter.make_directory("tower")
    deleter.write_file("tower:notes", b"old notes")
    server.wait_for_convergence()
    require(wait_until(lambda: colleague.exists("tower:notes")), "the stream reaches site02")
    handles = []
    for path in ("plan.dwg", "tower:notes"):
        handles.append(reader.open(path))
        deleter.delete(path)
    for stream in ("plan.dwg:notes", "tower:notes"):
        colleague.write_file(stream, b"new notes")
    server.drain(1)
    colleague.write_file("marker", b"later")
    require(wait_until(lambda: reader.exists("marker")), "the writes reach site01")
    for handle in handles:
        reader.close(handle)
    server.wait_for_convergence()
    for stream in ("plan (conflict site02).dwg:notes", "tower:notes"):
        check_equal(reader.exists(stream) and reader.read_file(stream), b"new notes", stream)


run_scenario(run_test, "--sites", "2", "--no-delay")
