"""An SMB 3.0 connection for client_harness that can bind to another's session, and fail silently."""
import ctypes
import os
import queue
import socket
import struct
import threading

from Cryptodome.Cipher import AES
from Cryptodome.Hash import CMAC
from client_harness import Client, SMBError
from impacket import crypto, ntlm, spnego

REPLAY_FLAG, FILE_NOT_AVAILABLE = 0x20000000, 0xC0000467


class Channel(Client):
    """One SMB 3.0 connection. With primary, it binds to that channel's session."""

    header_flags = 0

    def __init__(self, server, primary=None, guid=None):
        self.guid, self.session_id, self.tree_id = (primary.guid, primary.session_id, primary.tree_id) if primary else (guid or os.urandom(16), 0, 0)
        self.socket = socket.create_connection(("127.0.0.1", server.ports[0]))
        self.send_lock, self.replies, self.leases, self.message_id, self.signing_key = threading.Lock(), {}, {}, 0, None
        session_id, self.session_id = self.session_id, 0
        self.exchange_message(0, struct.pack("<HHHHI16sQH", 36, 1, 3, 0, 0x0E, self.guid, 0, 0x300))
        self.session_id, self.signing_key = session_id, primary and primary.signing_key

        def encode_setup(token):
            return struct.pack("<HBBIIHHQ", 25, bool(primary), 3, 0, 0, 88, len(token), 0) + token

        first_token, second_token, negotiation = spnego.SPNEGO_NegTokenInit(), spnego.SPNEGO_NegTokenResp(), ntlm.getNTLMSSPType1("", "", True)
        first_token["MechTypes"] = [spnego.TypesMech["NTLMSSP - Microsoft NTLM Security Support Provider"]]
        first_token["MechToken"] = negotiation.getData()
        reply = self.exchange_message(1, encode_setup(first_token.getData()))
        self.session_id = struct.unpack_from("<Q", reply, 40)[0]
        challenge = spnego.SPNEGO_NegTokenResp(reply[72:])["ResponseToken"]
        authentication, session_key = ntlm.getNTLMSSPType3(negotiation, challenge, server.user, server.password, "")
        second_token["ResponseToken"] = authentication.getData()
        self.exchange_message(1, encode_setup(second_token.getData()))
        self.signing_key = crypto.KDF_CounterMode(session_key, b"SMB2AESCMAC\0", b"SmbSign\0", 128)
        if not primary:
            path = r"\\127.0.0.1\files".encode("utf-16le")
            self.tree_id = struct.unpack_from("<I", self.exchange_message(3, struct.pack("<HHHH", 9, 0, 72, len(path)) + path), 36)[0]
        threading.Thread(target=self.receive_messages, args=(self.socket, self.replies), daemon=True).start()

    def start_request(self, command, body, charge=1):
        reply = queue.SimpleQueue()
        with self.send_lock:
            flags = self.header_flags | (8 if self.signing_key else 0)
            header = struct.pack("<4sHHIHHIIQIIQ", b"\xfeSMB", 64, 1, 0, command, 64, flags, 0, self.message_id, 0, self.tree_id, self.session_id)
            signature = CMAC.new(self.signing_key, header + bytes(16) + body, AES).digest() if self.signing_key else bytes(16)
            self.replies[self.message_id] = reply
            self.message_id += 1
            self.socket.sendall(struct.pack(">I", 64 + len(body)) + header + signature + body)
        return reply

    def drop_incoming_packets(self):
        """Attaches a socket filter that accepts nothing, so that not even TCP acknowledges. A later close sends RST."""
        attach_filter_option, program = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
        self.socket.setsockopt(socket.SOL_SOCKET, attach_filter_option, struct.pack("HP", 1, ctypes.addressof(program)))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def exchange_message(self, command, body):
        self.start_request(command, body)
        reply = self.socket.recv(struct.unpack(">I", self.socket.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)
        if (status := struct.unpack_from("<I", reply, 8)[0]) not in (0, 0xC0000016):
            raise SMBError(status)
        return reply
