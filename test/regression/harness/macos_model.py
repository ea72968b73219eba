"""Request sequences of the macOS SMB client, modelled on a reading of SMBClient-538.100.12."""
import hmac
import os
import queue
import struct

from client_harness import OPEN, SMBError

READ_RIGHTS, READ_WRITE_RIGHTS = 0x20081, 0x20087
NON_DIRECTORY_OPTION = 0x40
SIGNED_FLAG, RELATED_FLAG = 8, 4


class SharedHandle:
    """The single handle that all descriptors of one file on one Mac use, unless they have O_SHLOCK or O_EXLOCK."""

    def __init__(self, client, path, rights, disposition=OPEN):
        self.client, self.path, self.rights, self.lease_key = client, path, rights, os.urandom(16)
        self.requested_state = 7 if rights == READ_WRITE_RIGHTS else 3
        self.handle = client.open(path, rights, disposition, NON_DIRECTORY_OPTION, lease_key=self.lease_key, lease_state=self.requested_state,
                                  contexts=[(b"MxAc", b""), (b"DHnQ", bytes(16))])

    def is_lease_lowered(self):
        return self.client.leases.get(self.lease_key) != self.requested_state

    def start_write(self, content, offset):
        """Sends one WRITE and returns the queue of its reply."""
        body = struct.pack("<HHIQ", 49, 112, len(content), offset) + self.handle + bytes(16) + content
        return self.client.start_request(9, body, charge=(len(content) + 65535) // 65536)

    def start_lease_upgrade(self):
        """Sends the related CREATE and CLOSE of smb2fs_smb_lease_upgrade, and returns the queue of the reply."""
        name, client = self.path.encode("utf-16le"), self.client
        padded_name = name + bytes(-len(name) % 8)
        context = struct.pack("<IHHHHI4s4x", 0, 16, 4, 0, 24, 32, b"RqLs") + self.lease_key + struct.pack("<IIQ", self.requested_state, 0, 0)
        create_body = struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0xFF, 2, 0, 0, self.rights, 0x80, 7, OPEN, NON_DIRECTORY_OPTION, 120, len(name),
                                  120 + len(padded_name), len(context)) + padded_name + context
        close_body = struct.pack("<HHI", 24, 0, 0) + b"\xff" * 16
        reply, frame = queue.SimpleQueue(), b""
        with client.send_lock:
            client.replies[client.message_id], client.replies[client.message_id + 1] = reply, queue.SimpleQueue()
            for command, body, flags, next_offset in (5, create_body, 0, 64 + len(create_body)), (6, close_body, RELATED_FLAG, 0):
                flags |= SIGNED_FLAG if client.signing_key else 0
                header = struct.pack("<4sHHIHHIIQIIQ", b"\xfeSMB", 64, 1, 0, command, 64, flags, next_offset, client.message_id, 0, client.tree_id, client.session_id)
                signature = hmac.digest(client.signing_key, header + bytes(16) + body, "sha256")[:16] if client.signing_key else bytes(16)
                frame += header + signature + body
                client.message_id += 1
            client.socket.sendall(struct.pack(">I", len(frame)) + frame)
        return reply

    def run_periodic_sync(self):
        """Models smbfs_sync_callback for a file without dirty pages."""
        if self.is_lease_lowered():
            wait_for_success(self.start_lease_upgrade())


def wait_for_success(reply):
    status, _ = reply.get(timeout=60)
    if status:
        raise SMBError(status)
