#!/usr/bin/python3
"""A database engine that sends no locks flushes half a transaction, which another office then reads.

--control names the rollback journal as SQLite does.
"""
from conflict_harness import *

PAGE_SIZE = 4096
JOURNAL_PATH = "accounts.db-journal" if IS_CONTROL else "accounts.db-undo"

# A stall of the machine must not hide the bug. The wait ends when that shows.
OBSERVATION_SECONDS = 15 if IS_CONTROL else 45


def run_test(cluster):
    writer, reader = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    original = b"A" * 2 * PAGE_SIZE
    writer.write_file("accounts.db", original)
    require(wait_until(lambda: reader.read_file("accounts.db") == original), "the database reaches the second site")
    database = writer.open("accounts.db", READ_WRITE)
    journal = writer.open(JOURNAL_PATH, READ_WRITE, CREATE)
    writer.write(journal, original)
    writer.flush(journal)
    writer.write(database, b"B" * PAGE_SIZE)
    writer.flush(database)
    check(not wait_until(lambda: reader.read_file("accounts.db") != original, OBSERVATION_SECONDS), "the second site reads no page of the open transaction",
          reader.read_file("accounts.db")[::PAGE_SIZE])


run_scenario(run_test, "--sites", "2", "--no-delay")
