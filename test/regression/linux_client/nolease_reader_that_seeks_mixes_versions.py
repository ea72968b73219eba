#!/usr/bin/python3
"""handles3-7 (B7): a reader on a Linux nolease mount reads the second half of a file first. Another program of its computer then overwrites the file.

The reader must get one version. The script sends the kernel's requests. --control makes that save from another computer.
"""
from client_harness import IS_CONTROL, OPEN, OVERWRITE_IF, READ_ATTRIBUTES, check, run_scenario

PATH, SIZE, GENERIC_READ, GENERIC_WRITE = "plan.dwg", 200000, 0x80000000, 0x40000000


def open_as_kernel(client, access, disposition):
    return client.open(PATH, access | READ_ATTRIBUTES, disposition, 0x40, contexts=[(b"QFid", b"")])


def run_test(server):
    reader = server.connect(0)
    writer = server.connect(0) if IS_CONTROL else reader
    writer.write_file(PATH, b"1" * SIZE)
    read_handle = open_as_kernel(reader, GENERIC_READ, OPEN)
    second_half = reader.read(read_handle, SIZE // 2)
    write_handle = open_as_kernel(writer, GENERIC_WRITE, OVERWRITE_IF)
    writer.flush(write_handle)
    writer.set_size(write_handle, 0)
    writer.write(write_handle, b"2" * SIZE)
    writer.close(write_handle)
    content = reader.read(read_handle, 0, SIZE // 2) + second_half
    check(len(set(content)) == 1, "the reader gets one version", {chr(value): content.count(value) for value in set(content)})


run_scenario(run_test, "--sites", "1", "--no-delay")
