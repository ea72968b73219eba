"""A private sitefs cluster and a small signed SMB 2.1 client. Run with /usr/bin/python3, which needs impacket."""
import hashlib, hmac, itertools, json, os, random, shutil, signal, socket, struct, subprocess, sys, tempfile, time, traceback
import checks, smb_client
from smb_client import *
from testbed import Testbed
from impacket import ntlm
from impacket.nt_errors import ERROR_MESSAGES
from impacket.spnego import SPNEGO_NegTokenInit, SPNEGO_NegTokenResp, TypesMech

USERS = ["ana", "ben", "cat", "dan", "eva", "fay", "gus", "hal", "ida", "jon", "observer"]
PASSWORD = "test-password"
RELATED_HANDLE = b"\xff" * 16
address_counter = itertools.count()


def describe_entries(entries):
    return {name: (None if metadata.attributes & 0x10 else metadata.size, metadata.file_id) for name, metadata in entries.items()}


class Client(smb_client.Client):
    """Connects at its first request and after a failure, and can send compound requests."""

    max_request_bytes = 1 << 20

    def __init__(self, port, user, timeout=60):
        index = next(address_counter)
        self.port, self.user, self.guid, self.timeout, self.socket = port, user, os.urandom(16), timeout, None
        self.source_address = f"127.{os.getpid() % 200 + 1}.{index // 250 % 250}.{index % 250 + 1}"

    def connect(self):
        self.socket = socket.create_connection(("127.0.0.1", self.port), self.timeout, (self.source_address, 0))
        try:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.reader = self.socket.makefile("rb")
            self.message_id, self.session_id, self.tree_id, self.signing_key = 0, 0, 0, None
            self.send_request(0, struct.pack("<HHHHI", 36, 1, 1, 0, 0) + self.guid + bytes(8) + struct.pack("<H", 0x210))
            send_token = lambda token: self.send_request(1, struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0) + token)[8:]
            negotiate, first, second = ntlm.getNTLMSSPType1("", "", True), SPNEGO_NegTokenInit(), SPNEGO_NegTokenResp()
            first["MechTypes"], first["MechToken"] = [TypesMech["NTLMSSP - Microsoft NTLM Security Support Provider"]], negotiate.getData()
            challenge = SPNEGO_NegTokenResp(send_token(first.getData()))["ResponseToken"]
            authenticate, key = ntlm.getNTLMSSPType3(negotiate, challenge, self.user, PASSWORD, "")
            second["ResponseToken"] = authenticate.getData()
            send_token(second.getData())
            self.signing_key = key
            share = "\\\\127.0.0.1\\files".encode("utf-16le")
            self.send_request(3, struct.pack("<HHHH", 9, 0, 72, len(share)) + share)
        except BaseException:
            self.disconnect()
            raise

    def disconnect(self):
        if self.socket:
            self.reader.close()
            self.socket.close()
        self.socket = None

    def receive_exactly(self, length):
        data = self.reader.read(length)
        if len(data) < length:
            raise ConnectionResetError("the server closed the connection")
        return data

    def send_request(self, command, body, payload_bytes=0):
        if not self.socket:
            self.connect()
        charge = get_credit_charge(payload_bytes)
        header = struct.pack("<4sHHIHHIIQIIQ", b"\xfeSMB", 64, charge, 0, command, 64 if self.message_id < 4 else charge,
                             8 if self.signing_key else 0, 0, self.message_id, 0, self.tree_id, self.session_id)
        signature = hmac.digest(self.signing_key, header + bytes(16) + body, "sha256")[:16] if self.signing_key else bytes(16)
        self.message_id += charge
        try:
            self.socket.sendall(struct.pack(">I", 64 + len(body)) + header + signature + body)
            while True:
                response = self.receive_exactly(struct.unpack(">I", self.receive_exactly(4))[0])
                status = struct.unpack_from("<I", response, 8)[0]
                if status != 0x103:
                    break
        except OSError:
            self.disconnect()
            raise
        if command == 1:
            self.session_id = struct.unpack_from("<Q", response, 40)[0]
        if command == 3:
            self.tree_id = struct.unpack_from("<I", response, 36)[0]
        if status and status != 0xC0000016:
            raise SMBError(status)
        return response[64:]

    def read(self, handle, offset=0, length=1 << 40):
        """Requests 64 KiB first, and ends at the first short read."""
        parts = []
        while length > 0:
            request_size = min(length, self.max_request_bytes if parts else 65536)
            parts.append(self.read_once(handle, offset, request_size) or b"")
            offset, length = offset + len(parts[-1]), length - len(parts[-1])
            if len(parts[-1]) < request_size:
                break
        return b"".join(parts)

    def read_file(self, path):
        return self.with_handle(path, self.read, options=0x40)

    def write_file(self, path, content, disposition=OVERWRITE_IF):
        self.with_handle(path, lambda handle: self.write(handle, content), access=READ_WRITE, disposition=disposition, options=0x40)

    def send_compound(self, requests):
        """Sends related (command, body) pairs in one message and returns their (status, body) pairs."""
        if not self.socket:
            self.connect()
        message, first_id, responses = b"", self.message_id, {}
        for index, (command, body) in enumerate(requests):
            body += bytes(-len(body) % 8)
            header = struct.pack("<4sHHIHHIIQIIQ", b"\xfeSMB", 64, 1, 0, command, 1, 12 if index else 8, 64 + len(body) if index + 1 < len(requests) else 0,
                                 first_id + index, 0, self.tree_id, self.session_id)
            message += header + hmac.digest(self.signing_key, header + bytes(16) + body, "sha256")[:16] + body
        self.message_id += len(requests)
        try:
            self.socket.sendall(struct.pack(">I", len(message)) + message)
            while len(responses) < len(requests):
                data = self.receive_exactly(struct.unpack(">I", self.receive_exactly(4))[0])
                while data:
                    status, next_offset, message_id = struct.unpack_from("<I8xIQ", data, 8)
                    if status != 0x103:
                        responses[message_id] = status, data[64:next_offset or None]
                    data = data[next_offset:] if next_offset else b""
        except OSError:
            self.disconnect()
            raise
        return [responses[first_id + index] for index in range(len(requests))]

    def list_directory(self, path=""):
        """Maps each name to (size, file_id). The size of a directory is None. A small directory takes one query."""
        responses = self.send_compound([(5, encode_create(path, READ, OPEN, 1, 7)), (14, encode_directory_query(RELATED_HANDLE)),
                                        (6, struct.pack("<HHI", 24, 0, 0) + RELATED_HANDLE)])
        if responses[0][0] or responses[1][0]:
            raise SMBError(responses[0][0] or responses[1][0])
        entries = decode_directory_entries(responses[1][1][8:])
        return describe_entries(entries if len(entries) < 60 else super().list_directory(path))

    def list_tree(self, path=""):
        """Maps each relative path to (size, file_id)."""
        tree = {}
        for name, entry in sorted(self.list_directory(path).items()):
            tree[name] = entry
            if entry[0] is None:
                tree.update({f"{name}/{key}": value for key, value in self.list_tree(f"{path}/{name}" if path else name).items()})
        return tree

    def read_label(self, path):
        """Returns the first line of the file, or the name of the error status."""
        try:
            return self.read_file(path)[:80].split(b"\n")[0].decode("latin-1")
        except SMBError as error:
            return error.name

    def read_labels(self, path=""):
        """Maps each relative path to its label, or to None for a directory."""
        return {name: None if size is None else self.read_label(f"{path}/{name}" if path else name) for name, (size, _) in self.list_tree(path).items()}


class Cluster(Testbed):
    def __init__(self, *arguments):
        users = "".join(f'[[smb.users]]\nname = "{user}"\nnt_hash = "{ntlm.compute_nthash(PASSWORD).hex()}"\n' for user in USERS)
        super().__init__("--gateway-config", users, *arguments)
        self.sites = {site["name"]: site for site in self.description["sites"]}

    def connect(self, site, user="observer", timeout=60):
        return Client(int(self.sites[site]["smb_address"].split(":")[1]), user, timeout)

    def run_command(self, site, *arguments):
        for member in self.sites[site].get("members") or [self.sites[site]]:
            result = subprocess.run([f"{BIN_DIRECTORY}/sitefs", "--config", member["config_file"], *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            if "member of the pair is not serving" not in result.stdout:
                break
        return result

    def try_drain(self, site, timeout=60):
        return self.run_command(site, "drain", "--timeout", f"{timeout}s").returncode == 0

    def drain(self, *sites):
        for site in sites or self.sites:
            require(self.try_drain(site), f"{site} drains within 60 s")

    def wait_for_convergence(self, path="", sites=None):
        """Drains the sites and waits until their listings are equal. It reads no file."""
        observers = [self.connect(site) for site in sites or self.sites]

        def has_converged():
            self.drain(*(sites or self.sites))
            time.sleep(1)
            trees = [observer.list_tree(path) for observer in observers]
            return all(tree == trees[0] for tree in trees)
        require(wait_until(has_converged, 60), "the sites converge within 60 s")


def make_content(label, size=2000):
    return checks.make_content(label, size)


def run_scenario(scenario, *cluster_arguments):
    sys.exit(compute_exit_status(scenario, lambda: Cluster(*cluster_arguments)))
