#!/usr/bin/python3
"""saves7-9: Two offices load a file and patch one field of its header. The second client's cache reads the page before the
single write. That read counts, against docs/consistency.md, and the first edit gets no copy or report (B3, B13).

--control: the field is in the second page.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, PAGE_BYTES = "plan.dwg", 4096


def run_test(server):
    ana, ben = server.connect_all()
    ana.write_file(PATH, make_content("original", 100000))
    server.wait_for_convergence()
    ben.read_file(PATH)
    offset = PAGE_BYTES if IS_CONTROL else 0
    for client, title in ((ana, b"title of ana"), (ben, b"title of ben")):
        handle = client.open(PATH, READ_WRITE)
        page = client.read(handle, offset, PAGE_BYTES)
        client.write(handle, title + page[len(title):], offset)
        client.close(handle)
        tree = server.wait_for_convergence()
    check(any(b"title of ana" in content for content in tree.values()), "a file has the edit of ana", list(tree))


run_scenario(run_test, "--sites", "2", "--no-delay")
