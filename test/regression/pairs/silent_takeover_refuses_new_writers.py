#!/usr/bin/python3
"""For 10 minutes after a takeover from a silent primary, a client that has never been connected cannot write to an existing file (B8, S16).

--control stops the primary in order instead of pausing it.
"""
from pairlib import *


def try_append(client, path):
    try:
        client.with_handle(path, lambda handle: client.write(handle, b"row", 4096), access=READ_WRITE)
    except SMBError as error:
        return error.name
    return "saved"


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    paths, author = [f"schedule{index}.csv" for index in range(3)], primary.connect("ana")
    for path in paths:
        author.write_file(path, make_content(path))
    drain_gateway(primary)
    primary.stop() if IS_CONTROL else primary.process.send_signal(signal.SIGSTOP)
    standby.wait_for_share()
    time.sleep(int(os.environ.get("DELAY_SECONDS", "5")))
    client = standby.connect("bob")
    for path in paths:
        require(client.read_file(path) == make_content(path), f"{path} is readable")
        result = try_append(client, path)
        check(result == "saved", f"a new client appends to {path}", result)


run_scenario(run_test)
