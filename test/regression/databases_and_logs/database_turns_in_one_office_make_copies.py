#!/usr/bin/python3
"""saves9-2: two computers of one office take turns at a database. No conflict copy is expected (docs/smb.md, Open files, rule 4).

vacuum.db is SQLite with locks and journal_mode=MEMORY. jet.accdb locks its .laccdb file, reads its header and reuses a free page unread.
--control lets one computer run all turns.
"""
from client_harness import IS_CONTROL, OPEN_IF, READ_WRITE, check_equal, make_content, run_scenario
from sqlite_vfs import SMBVFS, make_table_sql

PAGE_BYTES, TURN_COUNT = 4096, 6


def run_page_transaction(client, turn_index):
    database, lock_file = client.open("jet.accdb", READ_WRITE, sharing=3), client.open("jet.laccdb", READ_WRITE, OPEN_IF, sharing=3)
    client.lock_range(lock_file, 0x10000001, 1)
    client.read(database, 0xE00, 512)
    client.write(database, make_content(f"turn {turn_index}"), 5 * PAGE_BYTES)
    client.write(database, bytes([turn_index, 1]), 0xE02)
    client.flush(database)
    client.unlock_range(lock_file, 0x10000001, 1)
    client.close(database)
    client.close(lock_file)
    client.delete("jet.laccdb")


def run_test(server):
    computers = [SMBVFS(server.connect(0)) for _ in range(1 if IS_CONTROL else 2)]
    computers[0].execute_sql("vacuum.db", make_table_sql(60))
    computers[0].client.write_file("jet.accdb", make_content("database", 50 * PAGE_BYTES))
    for turn_index in range(1, TURN_COUNT + 1):
        computer = computers[turn_index % len(computers)]
        computer.execute_sql("vacuum.db", f"PRAGMA journal_mode=MEMORY; DELETE FROM rooms WHERE id = {turn_index}; VACUUM")
        run_page_transaction(computer.client, turn_index)
    check_equal(list(server.wait_for_convergence()), ["jet.accdb", "vacuum.db"], "the file names")


run_scenario(run_test, "--sites", "1", "--no-delay")
