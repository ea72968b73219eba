#!/usr/bin/python3
"""operator9-2: `migrate` on another host must not expose a link's target in a closed directory that is saved twice during the run.

The second save reuses the first inode, so the search for targets sees only another file ID. A hard link outside the share forces
that reuse on every file system, and a proxy forces the order. --control omits the saves.
"""
import contextlib
import os
import pathlib
import socket
import threading

from migration_harness import IS_CONTROL, Source, check, connect_reader, get_status, require, run_migration_scenario


def start_proxy(target_port, on_request):
    """Returns the port of a TCP proxy that passes each request's bytes to on_request before it forwards them."""
    listener = socket.create_server(("127.0.0.1", 0))

    def forward_bytes(source, destination, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                if is_request:
                    on_request(data)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for arguments in (client, server, True), (server, client, False):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def run_test(cluster):
    with Source(cluster) as source:
        source.write_files({"partners/salaries.csv": b"salaries", "../first_save": b"new salaries", "public/notice.txt": b"notice"})
        os.chmod(f"{source.root}/partners", 0o700)
        os.symlink("../partners/salaries.csv", f"{source.root}/public/salaries.csv")
        target, lock = pathlib.Path(source.root, "partners/salaries.csv"), threading.Lock()
        os.link(target, f"{source.directory}/second_save")
        # The first save is made as the search opens partners, and the second as the copying opens its first file.
        pending_saves = [] if IS_CONTROL else [("first_save", ["partners"]), ("second_save", ["notice.txt", "salaries.csv"])]

        def save_target(data):
            with lock:
                if pending_saves and any(name.encode("utf-16le") in data for name in pending_saves[0][1]):
                    os.replace(f"{source.directory}/{pending_saves.pop(0)[0]}", target)

        source.port = start_proxy(source.port, save_target)
        result = source.migrate(source="public", destination="public", is_remote=True)
    require(result.exit_status in (0, 3) and not pending_saves, "migrate completes after all saves")
    status = get_status(connect_reader(cluster).read_file, "public/salaries.csv")
    check(status != "STATUS_SUCCESS", "a user who cannot enter partners cannot read the link's copy", (status, result.exit_status, result.findings))


run_migration_scenario(run_test)
