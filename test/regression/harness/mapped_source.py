"""A Samba source in which the Unix user daemon has the SID of the gateway's user reader."""
from migration_harness import *
READER_UID, STAFF_GID = 1, 1

def add_reader(source):
    config = f"{source.directory}/smb.conf"
    domain = "S-1-5-21-" + "-".join(map(str, struct.unpack("<3I", hashlib.sha256(b"sitefs local user v1\0reader").digest()[:12])))
    source.stop_server()
    for name in "private", "state", "cache", "lock":
        shutil.rmtree(f"{source.directory}/{name}", ignore_errors=True)
        os.makedirs(f"{source.directory}/{name}", exist_ok=True)
    subprocess.run(["net", "-s", config, "setlocalsid", domain], check=True)
    for account, rid in ("daemon", 1000), ("root", 1001):
        subprocess.run(["pdbedit", "-s", config, "-a", "-t", "-u", account, "-U", f"{domain}-{rid}"], input=f"{source.password}\n" * 2, text=True, check=True, stdout=subprocess.DEVNULL)
    source.process = subprocess.Popen(["smbd", "-F", "--no-process-group", "-s", config], stdin=subprocess.DEVNULL, start_new_session=True)
    require(wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", source.port)) == 0), "smbd listens")
    return Client(source.port, "daemon", source.password, "old")

def exclude_reader(path):
    """Does the same as setfacl -m u:daemon:--- path."""
    mode = os.stat(path).st_mode
    entries = [(1, mode >> 6 & 7, -1), (2, 0, READER_UID), (4, mode >> 3 & 7, -1), (16, mode >> 3 & 7, -1), (32, mode & 7, -1)]
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))


def add_reader_with_group(source):
    add_reader(source).disconnect()
    authorities = struct.unpack("<3I", hashlib.sha256(b"sitefs local group v1\0staff").digest()[:12])
    command = ["net", "-s", f"{source.directory}/smb.conf"]
    subprocess.run([*command, "groupmap", "add", "sid=S-1-5-21-{}-{}-{}-1000".format(*authorities), "unixgroup=daemon", "type=domain", "ntgroup=staff"], check=True)
    subprocess.run([*command, "cache", "flush"], check=True)
    return Client(source.port, "daemon", source.password, "old")


def set_permissions(path, mode, group_id=0, reader_bits=None, has_default=False):
    """Does the same as chgrp, chmod and, with reader_bits, setfacl -m u:daemon:BITS. has_default repeats that with -d."""
    os.chown(path, 0, group_id)
    os.chmod(path, mode)
    if reader_bits is not None:
        entries = [(1, mode >> 6 & 7, -1), (2, reader_bits, READER_UID), (4, mode >> 3 & 7, -1), (16, mode >> 3 & 7 | reader_bits, -1), (32, mode & 7, -1)]
        for kind in ["access", "default"] if has_default else ["access"]:
            os.setxattr(path, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))


def run_group_scenario(scenario):
    run_scenario(scenario, "--sites", "1", "--no-delay", "--gateway-config", f'{GATEWAY_CONFIG}\ngroups = ["staff"]')
