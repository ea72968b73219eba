#!/usr/bin/python3
"""Several clients write one file in place, and one of them is cut off. The others close it successfully.

The saved file must have the others' changes, with or without those of the client that was cut off (C2, C5, B7).
--control closes that client's handle before its connection ends.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, require, run_scenario, wait_until

BASE = b"abcdefghijklmnopqrst"
# Each step is (client_index, offset, data), or (client_index, size, None) to set the size. Client 0 is cut off.
CASES = {
    "truncation.dat": [(1, 20, b"ROW"), (2, 4, None), (0, 0, b"X")],
    "record.dat": [(1, 20, b"ROW"), (0, 0, b"X"), (0, 10, None), (1, 30, None)],
}


def apply_steps(steps):
    content = bytearray(BASE)
    for _, offset, data in steps:
        content += bytes(max(0, offset - len(content)))
        content[offset:None if data is None else offset + len(data)] = data or b""
    return bytes(content)


def run(server):
    for name, steps in CASES.items():
        clients = [server.connect(0) for _ in range(3)]
        clients[1].write_file(name, BASE)
        handles = [client.open(name, READ_WRITE) for client in clients]
        for client, handle in zip(clients, handles):
            client.read(handle)
        for index, offset, data in steps:
            if data is None:
                clients[index].set_size(handles[index], offset)
            else:
                clients[index].write(handles[index], data, offset)
        if IS_CONTROL:
            clients[0].close(handles[0])
        clients[0].disconnect()
        require(IS_CONTROL or wait_until(lambda name=name: name in server.get_conflict_report()), "the cut-off save is reported")
        for client, handle in zip(clients[1:], handles[1:]):
            client.close(handle)
        content, expected = server.wait_for_convergence()[name], [apply_steps(steps), apply_steps([step for step in steps if step[0]])]
        check(content in expected, f"{name} is one of {expected}", content)


run_scenario(run, "--sites", "2")
