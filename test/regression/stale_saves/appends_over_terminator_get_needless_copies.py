#!/usr/bin/python3
"""saves7-5: Two offices append to an XML log in turn. Each append replaces the closing tag and writes it again.
The log has every row, but gets conflict copies (C36).

--control: the log has no closing tag.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, check_equal, run_scenario

PATH, TERMINATOR = "events.xml", b"" if IS_CONTROL else b"</log>"


def run_test(server):
    clients, expected = server.connect_all(), b"<log>" + b"<row/>" * 100
    clients[0].write_file(PATH, expected + TERMINATOR)
    for index in range(1, 5):
        server.wait_for_convergence()
        client, row = clients[index % 2], b"<row index='%d'/>" % index
        handle = client.open(PATH, READ_WRITE)
        client.write(handle, row + TERMINATOR, len(expected))
        client.close(handle)
        expected += row
    tree = server.wait_for_convergence()
    check_equal(list(tree), [PATH], "the file has no conflict copy")
    check(tree[PATH] == expected + TERMINATOR, "the log has every row")


run_scenario(run_test, "--sites", "2", "--no-delay")
