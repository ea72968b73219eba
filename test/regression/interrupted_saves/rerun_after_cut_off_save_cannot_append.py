#!/usr/bin/python3
"""handles4-2: a job's overwrite is cut off. The job runs again from the start: it saves a header with another run number, and appends the same rows.

That resumes nothing, so the append must succeed. With --control the first run is not cut off.
"""
import time

from client_harness import IS_CONTROL, OVERWRITE_IF, READ_WRITE, check_equal, get_status, make_content, run_scenario

ROWS = make_content("rows", 100000)


def run_test(server):
    client = server.connect(0)
    for path in "reopened.csv", "flushed.csv":
        client.write_file(path, b"# run 0\n")
        handle = client.open(path, READ_WRITE, OVERWRITE_IF, 0x40)
        client.write(handle, b"# run 1\n" + ROWS[:80000])
        if IS_CONTROL:
            client.close(handle)
        client.disconnect()
        time.sleep(2)
        client.reconnect()
        for run_number in 2, 3:
            header = b"# run %d\n" % run_number
            handle = client.open(path, READ_WRITE, OVERWRITE_IF, 0x40)
            client.write(handle, header)
            if path == "reopened.csv":
                client.close(handle)
                handle = client.open(path, READ_WRITE)
            else:
                client.flush(handle)
                time.sleep(4)
            check_equal(get_status(client.write, handle, ROWS, len(header)), "STATUS_SUCCESS", f"run {run_number} appends to {path}")
            get_status(client.close, handle)
            check_equal(len(client.read_file(path)), len(header + ROWS), f"{path} has the rows of run {run_number}")


run_scenario(run_test, "--sites", "1", "--no-delay")
