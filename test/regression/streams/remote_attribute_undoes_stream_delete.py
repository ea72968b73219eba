#!/usr/bin/python3
"""saves8-1: A named stream is rewritten and then deleted while a reader has it open. Another office sets an attribute of the
file. The delete has succeeded, so the stream must be gone after the reader's close (S3, C20).

--control leaves the attribute out.
"""
from client_harness import IS_CONTROL, WRITE_ATTRIBUTES, check, require, run_scenario, wait_until

PATH, STREAM, HIDDEN = "plan.dwg", "plan.dwg:notes", 2


def run_test(server):
    user, reader, colleague = server.connect(0), server.connect(0), server.connect(1)
    user.write_file(PATH, b"drawing")
    user.write_file(STREAM, b"old notes")
    stream = reader.open(STREAM)
    user.write_file(STREAM, b"new notes")
    server.wait_for_convergence()
    user.delete(STREAM)
    if not IS_CONTROL:
        colleague.with_handle(PATH, lambda handle: colleague.set_basic_info(handle, attributes=HIDDEN), access=WRITE_ATTRIBUTES)
        require(wait_until(lambda: user.get_metadata(PATH).attributes & HIDDEN), "the attribute reaches site01")
    server.wait_for_convergence()
    reader.close(stream)
    check(not user.exists(STREAM), "the stream is deleted")


run_scenario(run_test, "--sites", "2", "--no-delay")
