#!/usr/bin/python3
"""saves6-11: two devices rewrite a file in place at once and flush each block, as `dd conv=notrunc oflag=sync` does.
The two saves must not leave a conflict copy for each block (C16).

--control leaves the flushes out.
"""
from client_harness import IS_CONTROL, READ_WRITE, check, make_content, run_scenario

PATH, BLOCK_BYTES, SIZE_BYTES, MAX_FILE_COUNT = "plan.dwg", 1 << 16, 1 << 20, 4


def run(server):
    clients = [server.connect(0), server.connect(0)]
    server.connect(0).write_file(PATH, make_content("original", SIZE_BYTES))
    for client in clients:
        client.read_file(PATH)
    saves = [(client, client.open(PATH, READ_WRITE), make_content(f"save {index}", SIZE_BYTES)) for index, client in enumerate(clients)]
    for offset in range(0, SIZE_BYTES, BLOCK_BYTES):
        for client, handle, content in saves:
            client.write(handle, content[offset:offset + BLOCK_BYTES], offset)
            if not IS_CONTROL:
                client.flush(handle)
    for client, handle, _ in saves:
        client.close(handle)
    file_count = len(server.wait_for_convergence())
    check(file_count <= MAX_FILE_COUNT, f"there are at most {MAX_FILE_COUNT} files", file_count)


run_scenario(run, "--sites", "1", "--no-delay")
