#!/usr/bin/python3
"""Another office deletes or renames a file that is open for writing here. The handle's save then creates the name again (C10).

A watcher of file names in this office was told of the removal, so it must be told that the name exists again (S3, B8).
--control saves through a new handle.
"""
import queue
import struct

from client_harness import IS_CONTROL, READ_WRITE, check_equal, make_content, require, run_scenario, wait_until

FILTER_FILE_NAME, NOTIFY_ENUM_DIR, ADDING_ACTIONS, REMOVING_ACTIONS = 1, 0x10C, (1, 5), (2, 4)


class Watcher:
    """Keeps the names of a directory from its change notifications."""

    def __init__(self, client, path):
        self.client, self.path, self.handle = client, path, client.open(path, options=1)
        self.reply, self.names = self.start_request(), set(client.list_directory(path))

    def start_request(self):
        return self.client.start_request(15, struct.pack("<HHI", 32, 0, 65536) + self.handle + struct.pack("<II", FILTER_FILE_NAME, 0))

    def update_names(self):
        try:
            status, body = self.reply.get(timeout=0.2)
        except queue.Empty:
            return self.names
        require(status in (0, NOTIFY_ENUM_DIR), f"CHANGE_NOTIFY has status {status:#x}")
        self.reply, buffer = self.start_request(), body[8:]
        if status == NOTIFY_ENUM_DIR:
            self.names = set(self.client.list_directory(self.path))
        while status == 0 and buffer:
            next_offset, action, length = struct.unpack_from("<III", buffer)
            name, buffer = buffer[12:12 + length].decode("utf-16le"), buffer[next_offset:] if next_offset else b""
            if action in ADDING_ACTIONS:
                self.names.add(name)
            elif action in REMOVING_ACTIONS:
                self.names.discard(name)
        return self.names


def run(server):
    editor, colleague = server.connect_all()
    for directory in "deleted", "renamed":
        path = f"{directory}/plan.dwg"
        editor.make_directory(directory)
        editor.write_file(path, make_content("version 1"))
        server.drain(0)
        require(wait_until(lambda: colleague.read_file(path)), "the colleague loads the file")
        watcher, handle = Watcher(server.connect(0), directory), editor.open(path, READ_WRITE, sharing=1)
        editor.read(handle)
        if directory == "deleted":
            colleague.delete(path)
        else:
            colleague.rename(path, f"{directory}/old.dwg")
        require(wait_until(lambda: "plan.dwg" not in watcher.update_names()), "the watcher is told of the removal")
        if IS_CONTROL:
            editor.close(handle)
            editor.write_file(path, make_content("version 2"))
        else:
            editor.write(handle, make_content("version 2"))
            editor.close(handle)
        server.drain(0)
        expected = set(editor.list_directory(directory))
        require("plan.dwg" in expected, "the save has its name")
        wait_until(lambda: watcher.update_names() == expected, 35)
        check_equal(sorted(watcher.names), sorted(expected), f"the watcher of {directory} has the names of a listing")


run_scenario(run, "--sites", "2")
