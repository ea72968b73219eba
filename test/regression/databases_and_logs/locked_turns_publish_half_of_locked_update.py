#!/usr/bin/python3
"""handles4-9 (B7): three devices update records of one table under locks, and nobody flushes. One has written half of its locked record.

Another office must not read that half, and 200 turns must not make 200 versions. With --control one device takes all turns, before that half is written.
"""
import struct
import time

from client_harness import IS_CONTROL, READ_WRITE, check, run_scenario

PATH, RECORD_BYTES, SLOW_OFFSET, TURN_COUNT = "ledger.dbf", 16, 8192, 200


def run_test(server):
    clients, remote = [server.connect(0) for _ in range(3)], server.connect(1)
    clients[0].write_file(PATH, bytes(1 << 20))
    server.wait_for_convergence()
    handles = [client.open(PATH, READ_WRITE) for client in clients]

    def take_turns(turn_count):
        for turn in range(turn_count):
            index = 0 if IS_CONTROL else turn % 2
            client, handle = clients[index], handles[index]
            client.lock_range(handle, 0, RECORD_BYTES)
            debit, credit = struct.unpack("<qq", client.read(handle, 0, RECORD_BYTES))
            client.write(handle, struct.pack("<qq", debit + 1, credit + 1))
            client.unlock_range(handle, 0, RECORD_BYTES)
            time.sleep(0.01)

    take_turns(TURN_COUNT)
    time.sleep(3)
    server.drain(0)
    line_count = len(server.run_command(0, "versions", PATH).stdout.splitlines())
    check(line_count < TURN_COUNT // 4, f"{TURN_COUNT} unflushed turns make few versions", f"{line_count} lines of `sitefs versions`")

    clients[2].lock_range(handles[2], SLOW_OFFSET, RECORD_BYTES)
    clients[2].read(handles[2], SLOW_OFFSET, RECORD_BYTES)
    clients[2].write(handles[2], struct.pack("<q", 1), SLOW_OFFSET)
    take_turns(0 if IS_CONTROL else 6)
    for delay_seconds in 5, 22:
        time.sleep(delay_seconds)
        record = struct.unpack_from("<qq", remote.read_file(PATH), SLOW_OFFSET)
        check(record[0] == record[1], f"{delay_seconds} s later another office reads a whole record", record)


run_scenario(run_test, "--sites", "2", "--no-delay")
