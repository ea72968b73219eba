"""Shared by the scripts in this directory: a private cluster and a raw SMB 2.1 client. Needs python3-impacket.

Usage of each script: SITEFS_BIN=DIRECTORY SCRIPT [--control]. Exit status 0: correct, 1: the bug shows, 2: harness error.
"""
import hashlib, json, os, random, shutil, signal, struct, subprocess, sys, tempfile, time, traceback
import smb_client
from smb_client import *
from acl import *
from testbed import Testbed
from impacket import nmb, ntlm, smb3, smb3structs
from impacket.nt_errors import ERROR_MESSAGES

PASSWORD = "Test-password-1"
USERS = ("admin", "alice", "bob", "carol")
MODIFY, READ_CONTROL, WRITE_DAC, MAXIMUM_ALLOWED = 0x1301BF, 0x20000, 0x40000, 0x2000000


def format_descriptor(descriptor):
    names = {get_user_sid(user): user for user in USERS}

    def format_sid(offset):
        sid = descriptor[offset:offset + 8 + 4 * descriptor[offset + 1]]
        return names.get(sid) or "S-1-" + "-".join(map(str, (sid[7], *struct.unpack_from(f"<{sid[1]}I", sid, 8))))
    owner_offset, _, _, offset = struct.unpack_from("<4I", descriptor, 4)
    entries, count = [], struct.unpack_from("<H", descriptor, offset + 4)[0] if offset else 0
    offset += 8
    for _ in range(min(count, 10)):
        ace_type, _, size, mask = struct.unpack_from("<BBHI", descriptor, offset)
        entries.append(f"{'deny ' if ace_type else ''}{format_sid(offset + 8)}:{mask:x}")
        offset += size
    return f"owner {format_sid(owner_offset) if owner_offset else None}, DACL [{', '.join(entries)}]"


def get_label(result):
    return result[:80].split(b"\n")[0].decode("latin-1") if isinstance(result, bytes) else str(result)


def wait_until(predicate, timeout=40, is_required=True):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            if predicate():
                return True
        except (SMBError, OSError, nmb.NetBIOSError, nmb.NetBIOSTimeout):
            pass
        time.sleep(0.1)
    require(not is_required, f"condition is true within {timeout} s")
    return False


def try_call(function, *arguments, **keywords):
    """Returns the result of function, or the SMBError that it raises."""
    try:
        return function(*arguments, **keywords)
    except SMBError as error:
        return error


def is_denied(result):
    return isinstance(result, SMBError) and result.name == "STATUS_ACCESS_DENIED"


class Cluster(Testbed):
    def __init__(self, *arguments, site_count=2, config=""):
        users = "".join(f'[[smb.users]]\nname="{name}"\nnt_hash="{ntlm.compute_nthash(PASSWORD).hex()}"\n' for name in USERS)
        super().__init__("--sites", str(site_count), "--gateway-config", 'smb.administrators=["admin"]\n' + users, *(["--gateway-config", config] if config else []), *arguments)
        self.sites = self.description["sites"]

    def get_port(self, site_index):
        return int(self.sites[site_index]["smb_address"].split(":")[1])

    def connect(self, site_index, user, share="files", timeout=60):
        return Client(self.get_port(site_index), user, share=share, timeout=timeout)

    def run_command(self, site_index, *arguments, config_file=None):
        command = [f"{BIN_DIRECTORY}/sitefs", *arguments, "--config", config_file or self.sites[site_index]["config_file"]]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=150)

    def drain_sites(self, delay=1.5):
        for index in range(len(self.sites)):
            result = self.run_command(index, "drain", "--timeout", "60s")
            require(result.returncode == 0, f"drain of site index {index} succeeds: {result.stdout[-300:]}")
        time.sleep(delay)


class Client(smb_client.Client):
    """All of these connect from 127.0.0.1. A refused logon raises SMBError."""

    def __init__(self, port, user, password=PASSWORD, share="files", timeout=60):
        self.smb = smb3.SMB3("127.0.0.1", "127.0.0.1", sess_port=port, preferredDialect=smb3structs.SMB2_DIALECT_21, timeout=timeout)
        try:
            self.smb.login(user, password)
            self.tree_id = self.smb.connectTree(share)
        except smb3.SessionError as error:
            raise SMBError(error.get_error_code()) from None
        self.socket = self.smb._NetBIOSSession.get_socket()

    def disconnect(self):
        self.smb._NetBIOSSession.close()

    def write_file(self, path, data, descriptor=None):
        self.with_handle(path, lambda handle: self.write(handle, data), READ_WRITE, OVERWRITE_IF, contexts=[(b"SecD", descriptor)] if descriptor else ())

    def make_directory(self, path, descriptor=None):
        self.close(self.open(path, READ_ATTRIBUTES, CREATE, 1, contexts=[(b"SecD", descriptor)] if descriptor else ()))

    def set_acl(self, path, descriptor):
        self.with_handle(path, lambda handle: self.set_descriptor(handle, descriptor), READ_CONTROL | WRITE_DAC)

    def get_acl(self, path):
        return self.with_handle(path, lambda handle: self.query_info(handle, 0, 3, 7), READ_CONTROL)

    def delete(self, path):
        self.close(self.open(path, DELETE | READ_ATTRIBUTES, options=0x1000))

    def list_directory(self, path, as_of=None):
        handle, names = self.open(path, 0x81, options=1, as_of=as_of), []
        try:
            while True:
                data = self.send_request(14, struct.pack("<HBBI", 33, 37, 0, 0) + handle + struct.pack("<HHI", 96, 2, 65536) + b"*\0")[8:]
                while True:
                    next_offset, name_length = struct.unpack_from("<I56xI", data)
                    names.append(data[104:104 + name_length].decode("utf-16le"))
                    if not next_offset:
                        break
                    data = data[next_offset:]
        except SMBError as error:
            if error.name != "STATUS_NO_MORE_FILES":
                raise
        finally:
            self.close(handle)
        return [name for name in names if name not in (".", "..")]

    def list_versions(self, path):
        """Returns the paths of the versions of path in .sitefs-versions."""
        directory, _, name = path.rpartition("/")
        versions_path = f"{directory}/.sitefs-versions/{name}".lstrip("/")
        return [f"{versions_path}/{version}" for version in self.list_directory(versions_path)]


def take_snapshot_time():
    """Returns a whole second that is later than all changes so far and earlier than all following ones."""
    second = int(time.time()) + 1
    time.sleep(second + 0.05 - time.time())
    return second


def run_scenario(scenario, *arguments, **keywords):
    sys.exit(compute_exit_status(scenario, lambda: Cluster(*arguments, **keywords)))


def put_plain_object(cluster, key, content):
    """Writes an object to the cluster's own store, with the static credentials of its first gateway."""
    import hmac, http.client, tomllib
    store = tomllib.load(open(cluster.sites[0]["config_file"], "rb"))["store"]
    host, path = cluster.description["store_addresses"][0], f"/{store['bucket']}/{key}"
    timestamp, content_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(content).hexdigest()
    scope, signed_headers = f"{timestamp[:8]}/{store.get('region', 'us-east-1')}/s3/aws4_request", "host;x-amz-content-sha256;x-amz-date"
    canonical = f"PUT\n{path}\n\nhost:{host}\nx-amz-content-sha256:{content_hash}\nx-amz-date:{timestamp}\n\n{signed_headers}\n{content_hash}"
    signature = ("AWS4" + store["secret_access_key"]).encode()
    for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"):
        signature = hmac.digest(signature, part.encode(), "sha256")
    connection = http.client.HTTPConnection(host)
    connection.request("PUT", path, content, {"x-amz-content-sha256": content_hash, "x-amz-date": timestamp,
        "Authorization": f"AWS4-HMAC-SHA256 Credential={store['access_key_id']}/{scope}, SignedHeaders={signed_headers}, Signature={signature.hex()}"})
    require(connection.getresponse().status == 200, f"put of {key} succeeds")
