#!/usr/bin/python3
"""S2. One connection has 100 MiB of reads that wait for the store. Its next request is not answered before one of them.

--control sends 10 MiB of reads.
"""
from storage_harness import *

READ_COMMAND, ECHO_COMMAND, ECHO_BODY = 8, 13, struct.pack("<HH", 4, 0)


def run_test(cluster):
    cluster.start_store()
    london, paris = cluster.add_gateway("london", has_proxy=True), cluster.add_gateway("paris")
    london.proxy.select_fault = lambda request: ("silence",) if request.method == "GET" and request.key.startswith("packs/") else None
    paris.connect().write_file("model.rvt", make_content("model", 4 * MIB))
    client = london.connect("ben")
    require_condition(wait_until(lambda: client.get_size("model.rvt") == 4 * MIB, 60), "london lists the file")
    for _ in range(40):  # Each reply grants 64 credits, and a read takes 16.
        client.send_request(ECHO_COMMAND, ECHO_BODY)
    handle = client.open("model.rvt")
    for _ in range(10 if IS_CONTROL else 100):
        client.start_request(READ_COMMAND, struct.pack("<HBBIQ", 49, 80, 0, MIB, 0) + handle + bytes(17), MIB)
    client.start_request(ECHO_COMMAND, ECHO_BODY)
    first_command = struct.unpack_from("<H", client.receive_response(), 12)[0]
    check_condition(first_command == ECHO_COMMAND, "the first final response is that of the ECHO", first_command)


run_scenario(run_test)
