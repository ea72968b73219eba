#!/usr/bin/python3
"""S21, S26. No fault, one site. 400 connections of one user each send one QUERY_INFO of 1.2 KB, whose name list repeats one extended
attribute of 60 KB, and do not read the reply. Each 8 MiB reply is built before it waits for the buffer budget. It needs 6 GiB of memory.

--control: the list names the attribute once.
"""
from accesslib import *

CONNECTION_COUNT, OUTPUT_LENGTH = 400, 8 << 20


def get_gateway_peak_mebibytes(cluster):
    for task in os.listdir(f"/proc/{cluster.process.pid}/task"):
        for child in open(f"/proc/{cluster.process.pid}/task/{task}/children").read().split():
            if "gateway" in open(f"/proc/{child}/cmdline").read().split("\0"):
                return int(open(f"/proc/{child}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def scenario(cluster):
    alice = cluster.connect(0, "alice")
    alice.close(alice.open("file", READ_WRITE, CREATE, contexts=[(b"ExtA", struct.pack("<IBBH", 0, 0, 1, 60000) + b"a\0" + bytes(60000))]))
    clients = [cluster.connect(0, "bob") for _ in range(CONNECTION_COUNT)]
    handles = [[client.open("file") for _ in range(3)][0] for client in clients]  # noqa: RUF015 - each of the three requests earns credits.
    names = struct.pack("<IB3s", 8, 1, b"a") * (0 if IS_CONTROL else 138) + struct.pack("<IB3s", 0, 1, b"a")
    for client, handle in zip(clients, handles):
        packet = client.smb.SMB_PACKET()
        packet["Command"], packet["TreeID"], packet["CreditCharge"] = 16, client.tree_id, OUTPUT_LENGTH >> 16
        packet["Data"] = struct.pack("<HBBIHHIII", 41, 1, 15, OUTPUT_LENGTH, 104, 0, len(names), 0, 0) + handle + names
        client.smb.sendSMB(packet)
    time.sleep(20)
    peak_mebibytes = get_gateway_peak_mebibytes(cluster)
    check(peak_mebibytes is not None and peak_mebibytes < 2048, f"the gateway stays under 2,048 MiB: {peak_mebibytes} MiB")


run_scenario(scenario, "--no-delay", site_count=1)
