#!/usr/bin/python3
"""loosened-12: a save in place by a client that has never read the file moves between two serving members, and must not become a mix.

The client logs on before the split, so its first write is accepted. At the second member it goes on at once, after an open
without a read, or after a read of the header. --control makes no second write.
"""
from pairlib import IS_CONTROL, READ, READ_WRITE, SMBError, check, drain_gateway, isolate_primary, log, make_content, run_scenario

SIZE = 1 << 20
INTERLUDES = {
    "plain.3dm": lambda client, name: None,
    "opened.3dm": lambda client, name: client.close(client.open(name, READ)),
    "previewed.3dm": lambda client, name: client.with_handle(name, lambda handle: client.read(handle, 0, 512)),
}


def run_test(cluster):
    primary, standby = cluster.start_pair("london")
    original, saved = make_content("original", SIZE), make_content("saved", SIZE)
    for name in INTERLUDES:
        primary.connect("bob").write_file(name, original)
    drain_gateway(primary)
    clients = {name: primary.connect("ana") for name in INTERLUDES}
    isolate_primary(primary)
    for name, client in clients.items():
        client.write(client.open(name, READ_WRITE), saved[:SIZE // 2])
        client.reconnect(standby.smb_port)
        INTERLUDES[name](client, name)
        try:
            if not IS_CONTROL:
                client.with_handle(name, lambda handle, client=client: client.write(handle, saved[SIZE // 2:], SIZE // 2), access=READ_WRITE)
        except SMBError as error:
            log("the application gets", error.name)
        check(standby.connect("bob").read_file(name) in (original, saved), f"{name} is one whole version")


run_scenario(run_test)
