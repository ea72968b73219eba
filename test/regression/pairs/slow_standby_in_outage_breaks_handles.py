#!/usr/bin/python3
"""The store becomes unreachable about when the primary drops its slow standby. The standby answers heartbeats throughout,
so durable handles must stay usable (pairs.md: they fail only if it "falls silent").

Needs strace, and the right to trace a child. --control leaves the disk fast.
"""
import struct
from pairlib import *


def open_durable(client, path):
    name = path.encode("utf-16le")
    padding = bytes(-len(name) % 8)
    contexts = struct.pack("<IHHHHI", 56, 16, 4, 0, 24, 32) + b"RqLs" + bytes(4) + os.urandom(16) + struct.pack("<IIQ", 3, 0, 0)
    contexts += struct.pack("<IHHHHI", 0, 16, 4, 0, 24, 16) + b"DHnQ" + bytes(20)
    header = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF, 2, 0, 0, READ_WRITE, 0, 7, OPEN_IF, 0, 120, len(name), 120 + len(name + padding), len(contexts))
    response = client.send_request(5, header + name + padding + contexts)
    require(b"DHnQ" in response, "the handle is durable")
    return response[64:80]


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    client = primary.connect()
    handle = open_durable(client, "model.rvt")
    client.write(handle, b"first")
    time.sleep(7)
    cluster.start_process(["strace", "-f", "-o", "/dev/null", "-p", str(standby.process.pid), "-e", "trace=fsync,fdatasync",
                           "-e", f"inject=fsync,fdatasync:delay_exit={1 if IS_CONTROL else 200}ms"], f"{cluster.directory}/strace.log")
    is_slow = wait_until(lambda: "much slower" in open(f"{standby.directory}/log").read(), 8 if IS_CONTROL else 60, 0.002)
    require(is_slow or IS_CONTROL, "the standby notices its slow disk")
    primary.cut_uplink(), standby.cut_uplink()
    time.sleep(10)
    try:
        client.write(handle, b"second", 5), client.flush(handle), client.close(handle)
        status = "success"
    except SMBError as error:
        status = error.name
    log("".join(line[:190] + "\n" for line in open(f"{primary.directory}/log") if "pair transition" in line))
    check(status == "success", "the open handle can write, flush and close", status)


run_scenario(run_test)
