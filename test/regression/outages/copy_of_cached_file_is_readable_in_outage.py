#!/usr/bin/python3
"""A client copies files that its site has cached to new names by server-side copy, and does not read the copies.

They must be readable in an outage (B9), also after a restart.
"""
from client_harness import OVERWRITE_IF, READ_WRITE, check_equal, get_status, make_content, require, run_scenario, wait_until

MIB = 1 << 20
SIZES = (1000, 300_000, MIB, 12 * MIB)


def run(server):
    client, author = server.connect_all()
    for size in SIZES:
        author.write_file(f"source{size}", make_content(f"source {size}", size))
        require(wait_until(lambda size=size: client.exists(f"source{size}")), f"source{size} reaches site01")
        client.read_file(f"source{size}")
        source, target = client.open(f"source{size}"), client.open(f"copy{size}", READ_WRITE, OVERWRITE_IF)
        client.copy_ranges(source, target, [(offset, offset, min(MIB, size - offset)) for offset in range(0, size, MIB)])
        client.close(target)
        client.close(source)
    server.drain(0)
    server.apply_fault("partition", "site01")
    server.apply_fault("kill", "site01")
    server.apply_fault("start", "site01")
    client.reconnect()
    for size in SIZES:
        check_equal(get_status(client.read_file, f"copy{size}"), "STATUS_SUCCESS", f"copy{size} is readable")
        check_equal(client.read_file(f"copy{size}") == make_content(f"source {size}", size), True, f"copy{size} has the bytes of its source")


run_scenario(run, "--sites", "2")
