"""A Samba source in which the Unix user daemon has the SID of the gateway's user reader."""
from migration_harness import *
READER_UID = 1

def add_reader(source):
    config = f"{source.directory}/smb.conf"
    domain = "S-1-5-21-" + "-".join(map(str, struct.unpack("<3I", hashlib.sha256(b"sitefs local user v1\0reader").digest()[:12])))
    source.process.terminate()
    source.process.wait()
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
