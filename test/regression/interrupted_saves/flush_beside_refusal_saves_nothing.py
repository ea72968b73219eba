#!/usr/bin/python3
"""A client without leases writes through one handle and flushes through another, after its lock has refused a colleague's write.

If that FLUSH succeeds, the write must survive a kill (B1, C1). --control leaves the refused write out.
"""
from client_harness import (
    IS_CONTROL,
    READ_WRITE,
    check_equal,
    get_status,
    require,
    run_scenario,
)


def run(server):
    client, colleague = server.connect(0), server.connect(0)
    client.write_file("rooms.db", b"0" * 8192)
    other_handle = colleague.open("rooms.db", READ_WRITE)
    written, flushed = client.open("rooms.db", READ_WRITE), client.open("rooms.db", READ_WRITE)
    colleague.write(other_handle, b"colleague", 4096)
    client.lock_range(written, 0, 100)
    if not IS_CONTROL:
        require(get_status(colleague.write, other_handle, b"colleague") == "STATUS_FILE_LOCK_CONFLICT", "the lock refuses the colleague's write")
    client.write(written, b"client")
    client.unlock_range(written, 0, 100)
    if get_status(client.flush, flushed) != "STATUS_SUCCESS":
        return  # The write was not acknowledged.
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    client.reconnect()
    check_equal(client.read_file("rooms.db")[:6], b"client", "the flushed write survives")


run_scenario(run, "--sites", "2")
