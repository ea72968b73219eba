#!/usr/bin/python3
"""restart2-3: a file is open in one office while another writes a named stream of it. The gateway restarts, and the reclaimed handle deletes the file.

The deleter has never seen that stream, so a conflict copy must keep it, as it does without the restart (W6). --control only drops the connections.
"""
import os
import time

from client_harness import DELETE, DELETE_ON_CLOSE, IS_CONTROL, READ, check, run_scenario

NOTE, OPTIONS_BY_PATH = b"checked by the other office", {"on_close.dwg": DELETE_ON_CLOSE, "disposition.dwg": 0, "pending.dwg": 0}


def run(server):
    local, remote = server.connect_all()
    for path in OPTIONS_BY_PATH:
        local.write_file(path, b"drawing")
    server.wait_for_convergence()
    lease_keys = {path: os.urandom(16) for path in OPTIONS_BY_PATH}
    handles = {path: local.open(path, READ | DELETE, options=options, lease_key=lease_keys[path], contexts=[(b"DHnQ", bytes(16))])
               for path, options in OPTIONS_BY_PATH.items()}
    local.set_info(handles["pending.dwg"], 13, b"\1")
    for path in handles:
        remote.write_file(f"{path}:notes", NOTE)
    server.drain(1)
    time.sleep(5)
    if not IS_CONTROL:
        server.apply_fault("stop", "site01")
        server.apply_fault("start", "site01")
    local.disconnect()
    local.reconnect()
    for path, handle in handles.items():
        local.open(path, READ | DELETE, lease_key=lease_keys[path], contexts=[(b"DHnC", handle)])
        if path == "disposition.dwg":
            local.set_info(handle, 13, b"\1")
        local.close(handle)
    names = list(server.wait_for_convergence())
    for path in handles:
        notes = [remote.read_file(f"{name}:notes") for name in names if name.startswith(path.removesuffix(".dwg"))]
        check(NOTE in notes, f"a file keeps the other office's stream of {path}", names)
    print("reports:", [server.run_command(0, "conflicts", *arguments).stdout.strip() for arguments in ([], ["--auxiliary"])])


run_scenario(run, "--sites", "2")
