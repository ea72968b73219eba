#!/usr/bin/python3
"""Two offices create data.tmp at once. At the office that lost, each name must open the file listed under it, and be free after its delete.

--control uses the name data.txt.
"""
from client_harness import *

NAME = "data.txt" if IS_CONTROL else "data.tmp"


def run(server):
    first, second = server.connect_all()
    handle = second.open(NAME, READ_WRITE, CREATE)
    first.write_file(NAME, b"A" * 10)
    server.drain(0)
    second.write(handle, b"B" * 20)
    second.close(handle)
    server.drain(1)
    require(wait_until(lambda: sorted(entry.size for entry in first.list_directory().values()) == [10, 20]), "site01 lists both files")
    contents = {10: b"A" * 10, 20: b"B" * 20}
    for name, entry in first.list_directory().items():
        check_equal(first.read_file(name), contents[entry.size], f"site01 reads the listed content of {name}")
    second.delete(NAME)
    require(wait_until(lambda: len(first.list_directory()) == 1), "the delete reaches site01")
    (own_name,) = first.list_directory()
    check_equal(first.exists(NAME), own_name == NAME, f"{NAME} opens only if it is listed")
    check_equal(first.read_file(own_name), contents[10], "site01 keeps its own file")
    first.delete(own_name)
    check(not first.exists(NAME), "the deleted name does not open")
    check_equal(get_status(first.open, NAME, READ_WRITE, CREATE), "STATUS_SUCCESS", "the next save creates the deleted name")


run_scenario(run, "--sites", "2")
