#!/usr/bin/python3
"""The gateway restarts during a server-side copy. The client reclaims both handles, and sends the next COPYCHUNK with its resume key.

The copy must complete, as it does after a lost connection (W6, S4). --control only drops the connection.
"""
import os
import struct

from client_harness import IS_CONTROL, OPEN, OVERWRITE_IF, READ, READ_WRITE, check_equal, get_status, make_content, run_scenario

REQUEST_RESUME_KEY, COPYCHUNK_WRITE, CHUNK_BYTES = 0x140078, 0x1480F2, 1 << 20


def run(server):
    client, content = server.connect(0), make_content("model", 2 * CHUNK_BYTES)
    client.write_file("model.rvt", content)
    server.drain(0)
    opens = [{"path": path, "access": access, "lease_key": os.urandom(16)} for path, access in (("model.rvt", READ), ("model copy.rvt", READ_WRITE))]
    source, target = handles = [client.open(**arguments, disposition=disposition, contexts=[(b"DHnQ", bytes(16))]) for arguments, disposition in zip(opens, (OPEN, OVERWRITE_IF))]
    resume_key = client.send_control(source, REQUEST_RESUME_KEY)[:24]

    def copy_chunk(offset):
        client.send_control(target, COPYCHUNK_WRITE, resume_key + struct.pack("<IIQQII", 1, 0, offset, offset, CHUNK_BYTES, 0))

    copy_chunk(0)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    client.disconnect()
    client.reconnect()
    for arguments, handle in zip(opens, handles):
        client.open(**arguments, contexts=[(b"DHnC", handle)])
    check_equal(get_status(copy_chunk, CHUNK_BYTES), "STATUS_SUCCESS", "the second COPYCHUNK succeeds")
    check_equal(get_status(client.close, target), "STATUS_SUCCESS", "the CLOSE of the copy succeeds")
    client.close(source)
    check_equal(server.wait_for_convergence().get("model copy.rvt") == content, True, "the copy is complete")


run_scenario(run, "--sites", "2")
