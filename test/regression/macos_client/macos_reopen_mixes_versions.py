#!/usr/bin/python3
"""A Mac reloads a file after a colleague's save. If that open gets no lease, it is not durable. After a lost
connection macOS reopens such a handle by name without telling the application. Its reads and writes must not mix two versions.

--control omits the first load.
"""
from macos_model import NON_DIRECTORY_OPTION, READ_RIGHTS, READ_WRITE_RIGHTS, SharedHandle
from client_harness import IS_CONTROL, LEASE_HANDLE, OPEN, SMBError, check, require, run_scenario, wait_until

BLOCK_SIZE = 65536


def expand_blocks(letters):
    return b"".join(bytes([letter]) * BLOCK_SIZE for letter in letters)


def reopen_handle(mac, shared, is_durable):
    """Models smb2fs_reconnect."""
    if is_durable:
        return mac.open(shared.path, shared.rights, OPEN, NON_DIRECTORY_OPTION, lease_key=shared.lease_key, contexts=[(b"DHnC", shared.handle)])
    return mac.open(shared.path, shared.rights, OPEN, NON_DIRECTORY_OPTION, contexts=[(b"MxAc", b"")])


def run_trial(server, path, rights):
    mac, observer, colleague = server.connect(0), server.connect(0), server.connect(1)

    def save_remotely(letters):
        colleague.write_file("save.tmp", expand_blocks(letters))
        colleague.rename("save.tmp", path, replace=True)
        require(wait_until(lambda: observer.read_file(path) == expand_blocks(letters)), "the colleague's save arrives")

    save_remotely(b"1111")
    if not IS_CONTROL:
        mac.read_file(path)
    save_remotely(b"2222")
    shared = SharedHandle(mac, path, rights)
    lease_state = mac.leases[shared.lease_key]
    print(f"{path}: granted lease state {lease_state}")
    loaded_content = mac.read(shared.handle, 0, (2 if rights == READ_RIGHTS else 4) * BLOCK_SIZE)
    mac.disconnect()
    save_remotely(b"3333")
    mac.reconnect()
    try:
        handle = reopen_handle(mac, shared, lease_state & LEASE_HANDLE)
        if rights == READ_RIGHTS:
            letters = (loaded_content + mac.read(handle, 2 * BLOCK_SIZE))[::BLOCK_SIZE]
            check(letters == b"2222", "one descriptor reads one version", letters)
            return
        mac.write(handle, expand_blocks(b"M"), 4 * BLOCK_SIZE)  # An incremental save of version 2.
        mac.flush(handle)
        mac.close(handle)
    except SMBError as error:
        check(True, "the application gets an error", error.name)
        return
    contents = {name: content[::BLOCK_SIZE] for name, content in server.wait_for_convergence().items() if name.startswith("write")}
    check(b"3333M" not in contents.values(), "no file has the increment of version 2 behind version 3", contents)
    print(server.get_conflict_report())


def run_test(server):
    run_trial(server, "read.pdf", READ_RIGHTS)
    run_trial(server, "write.pdf", READ_WRITE_RIGHTS)


run_scenario(run_test, "--sites", "2", "--no-delay")
