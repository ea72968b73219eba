#!/usr/bin/python3
"""Alice and Bob share a database whose byte-range locks are on a separate lock file, as with Access. Each commits a
transaction without a FLUSH. Then Alice, who is idle, loses her connection.

Bob's transactions must stay, and his CLOSE must succeed (applications.md, "Databases"). --control locks the database file itself.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, require, run_scenario, wait_until

PATH, PAGE_BYTES, OPEN_IF, LOCK_OFFSET = "rooms.accdb", 4096, 3, 1 << 29


class Database:
    def __init__(self, client):
        self.client, self.data_handle = client, client.open(PATH, READ_WRITE)
        self.lock_handle = self.data_handle if IS_CONTROL else client.open("rooms.laccdb", READ_WRITE, OPEN_IF)

    def commit_page(self, page_index, label):
        self.client.lock_range(self.lock_handle, LOCK_OFFSET, 1)
        self.client.read(self.data_handle)
        self.client.write(self.data_handle, label * PAGE_BYTES, page_index * PAGE_BYTES)
        self.client.unlock_range(self.lock_handle, LOCK_OFFSET, 1)


def run(server):
    alice, bob = server.connect(0), server.connect(0)
    alice.write_file(PATH, b"0" * PAGE_BYTES * 8)
    alice_database, bob_database = Database(alice), Database(bob)
    alice_database.commit_page(1, b"A")
    bob_database.commit_page(2, b"B")
    alice.disconnect()
    require(wait_until(lambda: PATH in server.get_conflict_report()), "the gateway notices the disconnect")
    bob_database.commit_page(3, b"C")
    check_equal(get_status(bob.close, bob_database.data_handle), "STATUS_SUCCESS", "the status of Bob's CLOSE")
    check_equal(bob.read_file(PATH)[::PAGE_BYTES], b"0ABC0000", "the first byte of each page")


run_scenario(run, "--sites", "1", "--no-delay")
