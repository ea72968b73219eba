#!/usr/bin/python3
"""A client updates three records in place. The second is locked by a colleague, so that write fails, and the application skips
it. The two successful writes must be in the file after CLOSE, as on Samba (--samba).

--control omits the refused write.
"""
from client_harness import IS_CONTROL, READ_WRITE, check_equal, get_status, require, run_scenario


def run_test(server):
    editor, colleague = server.connect(0), server.connect(0)
    editor.write_file("records.dbf", b"abcdefgh")
    colleague_handle, handle = colleague.open("records.dbf", READ_WRITE), editor.open("records.dbf", READ_WRITE)
    editor.read(handle)
    colleague.lock_range(colleague_handle, 1, 1)
    editor.write(handle, b"A", 0)
    if not IS_CONTROL:
        require(get_status(editor.write, handle, b"B", 1) == "STATUS_FILE_LOCK_CONFLICT", "the write to the locked record fails")
    colleague.unlock_range(colleague_handle, 1, 1)
    colleague.close(colleague_handle)
    editor.write(handle, b"C", 2)
    print("FLUSH:", get_status(editor.flush, handle), "CLOSE:", get_status(editor.close, handle))
    check_equal(colleague.read_file("records.dbf"), b"AbCdefgh", "the file has both successful writes")
    server.drain(0)
    print(server.get_conflict_report())


run_scenario(run_test, "--sites", "1", "--no-delay")
