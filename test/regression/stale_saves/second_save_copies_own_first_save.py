#!/usr/bin/python3
"""clients9-6: two computers of one office have a file open. One reads, saves and flushes. The other then reads the whole file before each of its saves.

Devices that read before they write get no copy (W15). --control closes the first computer's handle after its save.
"""
import time

from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_labels, make_content, run_scenario

PUBLICATION_SECONDS = 5


def save_file(client, handle, label):
    client.read(handle)
    client.write(handle, make_content(label))
    client.flush(handle)


def run_test(server):
    author, first, second = (server.connect(0) for _ in range(3))
    author.write_file("schedule.dat", make_content("original"))
    first_handle = first.open("schedule.dat", READ_WRITE)
    save_file(first, first_handle, "first computer")
    if IS_CONTROL:
        first.close(first_handle)
    second_handle = second.open("schedule.dat", READ_WRITE)
    for index in range(3):
        save_file(second, second_handle, f"second computer, save {index}")
        time.sleep(PUBLICATION_SECONDS)
    second.close(second_handle)
    if not IS_CONTROL:
        first.close(first_handle)
    check_equal(get_labels(server.wait_for_convergence()), {"schedule.dat": "second computer, save 2"}, "the saves make no conflict copy")


run_scenario(run_test, "--sites", "1", "--no-delay")
