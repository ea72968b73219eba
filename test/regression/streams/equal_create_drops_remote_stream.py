#!/usr/bin/python3
"""handles3-6: a new file with the bytes of another site's file must not discard that file's named stream (B13, C13).

Both sites copy one template to the same name. The copy of site02 and its new stream arrive before the close at site01.
--control gives the file at site01 other bytes.
"""
import time

from client_harness import CREATE, IS_CONTROL, READ_WRITE, check, get_status, make_content, run_scenario

PATH = "survey.pdf"


def run_test(server):
    first, second = server.connect_all()
    first.write_file("template.pdf", make_content("template"))
    server.wait_for_convergence()
    handle = first.open(PATH, READ_WRITE, CREATE)
    first.write(handle, make_content("other" if IS_CONTROL else "template"))
    second.write_file(PATH, second.read_file("template.pdf"))
    second.write_file(PATH + ":review", b"approved")
    server.drain(1)
    time.sleep(4)
    first.close(handle)
    statuses = {name: get_status(second.read_file, name + ":review") for name in server.wait_for_convergence()}
    print(server.get_conflict_report(), server.run_command(0, "conflicts", "--auxiliary").stdout)
    check("STATUS_SUCCESS" in statuses.values(), "a file has the stream", statuses)


run_scenario(run_test, "--sites", "2")
