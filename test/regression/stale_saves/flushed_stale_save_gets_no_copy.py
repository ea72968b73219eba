#!/usr/bin/python3
"""saves8-5: A stale save rewrites a file through one handle in four flushed parts. The colleague's edit is in the last part.
It gets no copy or report (B3, B13).

--second-part puts her edit in the second part. That passes only because the parts are judged together.
--control leaves the flushes out.
"""
import sys

from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, PART_BYTES = "plan.dwg", 16384


def run_test(server):
    (ana, ben), original = server.connect_all(), make_content("original", 4 * PART_BYTES)
    ana.write_file(PATH, original)
    server.wait_for_convergence()
    ben.read_file(PATH)
    edit_end = (2 if "--second-part" in sys.argv else 4) * PART_BYTES
    edited = original[:edit_end - 11] + b"edit of ana" + original[edit_end:]
    ana.write_file(PATH, edited)
    server.wait_for_convergence()
    handle = ben.open(PATH, READ_WRITE)
    for offset in range(0, len(original), PART_BYTES):
        ben.write(handle, b"edit of ben" + original[offset + 11:offset + PART_BYTES], offset)
        if not IS_CONTROL:
            ben.flush(handle)
            server.wait_for_convergence()
    ben.close(handle)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(edited in tree.values(), "a file equals the save of ana", list(tree))


run_scenario(run_test, "--sites", "2", "--no-delay")
