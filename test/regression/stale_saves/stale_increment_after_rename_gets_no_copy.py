#!/usr/bin/python3
"""saves6-3: Bob adds an increment to a document and renames it. Alice's editor, which has loaded the earlier version,
follows the rename and writes its increment over his. That is then in no file or report (B3, B13, C28).

--control: the document keeps its name.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, SIZE_BYTES = "plan.pdf", 100_000


def run(server):
    alice, bob = server.connect_all()
    bob.write_file(PATH, make_content("original", SIZE_BYTES))
    server.wait_for_convergence()
    alice.read_file(PATH)
    increment, new_path = make_content("bob"), PATH if IS_CONTROL else "final.pdf"
    bob.with_handle(PATH, lambda handle: bob.write(handle, increment, SIZE_BYTES), access=READ_WRITE)
    if not IS_CONTROL:
        bob.rename(PATH, new_path)
    server.wait_for_convergence()
    alice.with_handle(new_path, lambda handle: alice.write(handle, make_content("alice"), SIZE_BYTES), access=READ_WRITE)
    tree = server.wait_for_convergence()
    print(server.get_conflict_report())
    check(any(increment in content for content in tree.values()), "a file has the increment of bob", list(tree))


run_scenario(run, "--sites", "2", "--no-delay")
