#!/usr/bin/python3
"""Two computers of one office overwrite an existing file at the same moment, 1500 times. No request may fail (B17, C17).

--control lets them take turns.
"""
import collections
import concurrent.futures
import threading

from client_harness import IS_CONTROL, check_equal, get_status, run_scenario

FILE_COUNT = 1500


def run(server):
    clients, barrier = [server.connect(0), server.connect(0)], threading.Barrier(1 if IS_CONTROL else 2)
    for index in range(FILE_COUNT):
        clients[0].write_file(f"{index}.txt", b"base")

    def overwrite_files(client):
        statuses = collections.Counter()
        for index in range(FILE_COUNT):
            barrier.wait(60)
            statuses[get_status(client.write_file, f"{index}.txt", client.guid.encode())] += 1
        return statuses

    with concurrent.futures.ThreadPoolExecutor(barrier.parties) as executor:
        statuses = sum(executor.map(overwrite_files, clients), collections.Counter())
    check_equal(dict(statuses), {"STATUS_SUCCESS": 2 * FILE_COUNT}, "results of the saves")


run_scenario(run, "--sites", "1")
