#!/usr/bin/python3
"""Two offices create "New folder" at once. Handles of unrelated files, in another directory, must be unaffected.

At each site there is a pending delete, a delete-on-close file, and a durable handle that is reconnected afterwards.
--control gives the two directories different names.
"""
from client_harness import *


def run(server):
    holders, owners, laptops = ([server.connect(index) for index in (0, 1)] for _ in range(3))
    handles, durable_handles, lease_key = [], [], os.urandom(16)
    for index in (0, 1):
        owners[index].make_directory(f"project{index}")
        for name in ("deleted.dwg", "open.dwg"):
            owners[index].write_file(f"project{index}/{name}", make_content(name))
    server.wait_for_convergence()
    for index, holder in enumerate(holders):
        scratch = holder.open(f"project{index}/scratch.dat", READ_WRITE | DELETE, CREATE, DELETE_ON_CLOSE)
        holder.write(scratch, b"scratch")
        handles.append([scratch, holder.open(f"project{index}/deleted.dwg")])
        owners[index].delete(f"project{index}/deleted.dwg")
        durable_handles.append(laptops[index].open(f"project{index}/open.dwg", lease_key=lease_key, contexts=[(b"DHnQ", bytes(16))]))
        laptops[index].disconnect()
    threads = [threading.Thread(target=get_status, args=(owners[index].make_directory, f"New folder{index if IS_CONTROL else ''}")) for index in (0, 1)]
    for thread in threads:
        thread.start()
    for index, thread in enumerate(threads):
        thread.join()
        server.drain(index)
    time.sleep(3)
    for index, laptop in enumerate(laptops):
        laptop.reconnect()
        status = get_status(laptop.open, f"project{index}/open.dwg", lease_key=lease_key, contexts=[(b"DHnC", durable_handles[index])])
        check_equal(status, "STATUS_SUCCESS", f"durable reconnect to an unchanged file at site index {index}")
        for handle in handles[index]:
            holders[index].close(handle)
    remaining = [path for path in server.wait_for_convergence() if path.endswith(("deleted.dwg", "scratch.dat"))]
    check_equal(remaining, [], "the deleted and the delete-on-close files are gone")


run_scenario(run, "--sites", "2")
