#!/usr/bin/python3
"""operator9-2 (operator8-6): a link leads to a file in a closed directory, and its owner saves that file twice by a rename while `migrate` runs.

ext4 gives the second save the first inode again, so the search for targets sees only another ID. Every user then reads the link's copy,
and the run exits with 0. That needs TMPDIR on a file system that reuses inodes. --control omits the saves.
"""
import os
import socket
import subprocess
import threading

from migration_harness import IS_CONTROL, Source, check, connect_reader, get_status, run_migration_scenario


def start_proxy(target_port, on_request):
    """Returns the port of a TCP proxy that passes each request's bytes to on_request before it forwards them."""
    listener = socket.create_server(("127.0.0.1", 0))

    def forward_bytes(source, destination, is_request):
        try:
            while data := source.recv(1 << 18):
                if is_request:
                    on_request(data)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept_connections():
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for arguments in (client, server, True), (server, client, False):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def run_test(cluster):
    with Source(cluster) as source:
        subprocess.run(["chattr", "+T", source.root], check=False)  # Its directories get block groups that other files do not use.
        source.write_files({"partners/salaries.csv": b"salaries", "public/notice.txt": b"notice"})
        os.chmod(f"{source.root}/partners", 0o700)
        os.symlink("../partners/salaries.csv", f"{source.root}/public/salaries.csv")
        owner, lock, inodes = source.connect(), threading.Lock(), []

        def save_target():
            owner.write_file("partners/salaries.tmp", b"new salaries")
            owner.rename("partners/salaries.tmp", "partners/salaries.csv", replace=True)
            inodes.append(os.stat(f"{source.root}/partners/salaries.csv").st_ino)

        def on_request(data):
            """Saves once as the search opens partners, and once as the copying opens its first file."""
            with lock:
                if not IS_CONTROL and len(inodes) < 5 and any(name.encode("utf-16le") in data for name in [["partners"], ["notice.txt", "salaries.csv"]][len(inodes) - 3]):
                    save_target()

        for _ in range(3):  # The file has been saved before.
            save_target()
        source.port = start_proxy(source.port, on_request)
        result = source.migrate(source="public", destination="public")
        print(f"inodes of the saves: {inodes}")
        status = get_status(connect_reader(cluster).read_file, "public/salaries.csv")
        check(status != "STATUS_SUCCESS", "a user who cannot enter partners cannot read the link's copy", (status, result.exit_status, result.findings))


run_migration_scenario(run_test)
