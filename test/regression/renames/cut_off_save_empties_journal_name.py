#!/usr/bin/python3
"""A client has "site" open for writing, and loses its connection while it overwrites the text file "site-journal".

It flushed nothing, so the last version must stay (C5, B7). --control has another file open in place of "site".
"""
from client_harness import (
    IS_CONTROL,
    OVERWRITE_IF,
    READ_WRITE,
    check_equal,
    get_label,
    get_status,
    make_content,
    require,
    run_scenario,
    wait_until,
)


def run(server):
    client, colleague = server.connect(0), server.connect(0)
    for name in ("site", "other", "site-journal"):
        client.write_file(name, make_content("version 1"))
    client.open("other" if IS_CONTROL else "site", READ_WRITE)
    handle = client.open("site-journal", READ_WRITE, OVERWRITE_IF)
    client.write(handle, make_content("version 2")[:2048])
    client.disconnect()
    require(wait_until(lambda: get_status(colleague.with_handle, "site-journal", len, sharing=0) == "STATUS_SUCCESS"), "the lost handle is aborted")
    check_equal(get_label(server.wait_for_convergence()["site-journal"]), "version 1", "both sites keep the last version")


run_scenario(run, "--sites", "2")
