#!/usr/bin/python3
"""Migrates a Samba tree that changes at random, and kills the migration or cuts its connections after random requests.

After every run, a user reads no content at the gateway that the source has never let that user read. After a complete run, the gateway has
exactly the source's files, and the user has no access that the source denies. Usage: changing_tree_with_kills.py [--seed NUMBER].
--control has no faults.
"""
import random
import types

from mapped_source import *

SEEDS = [int(sys.argv[sys.argv.index("--seed") + 1])] if "--seed" in sys.argv else [1, 2, 3, 12]
ROUND_COUNT, RUNS_PER_ROUND, CHANGES_PER_RUN = 4, 5, 4
NAMES, DIRECTORY_NAMES = "abcd", "xy"


class FaultProxy:
    """Forwards connections to the gateway, and calls apply_fault in place of forwarding the request that remaining_count selects."""

    def __init__(self, target_port):
        self.listener, self.target_port = socket.create_server(("127.0.0.1", 0)), target_port
        self.port, self.remaining_count, self.apply_fault = self.listener.getsockname()[1], -1, None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.target_port))
            for arguments in (client, server, True), (server, client, False):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_messages, args=arguments, daemon=True).start()

    def forward_messages(self, source, destination, is_request):
        with contextlib.suppress(OSError), source.makefile("rb") as reader:
            while prefix := reader.read(4):
                message = reader.read(int.from_bytes(prefix, "big"))
                if is_request and message[12] in (6, 17):  # CLOSE and SET_INFO end the steps of a change.
                    self.remaining_count -= 1
                    if self.remaining_count == 0:
                        self.apply_fault()
                        break
                destination.sendall(prefix + message)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def list_paths(source):
    """Returns the files and the directories beneath the root."""
    files, directories = [], []
    for parent, directory_names, file_names in os.walk(source.root):
        files += [os.path.relpath(f"{parent}/{name}", source.root) for name in file_names]
        directories += [os.path.relpath(f"{parent}/{name}", source.root) for name in directory_names]
    return sorted(files), sorted(directories)


def change_permissions(path, generator):
    is_directory = os.path.isdir(path)
    with contextlib.suppress(OSError):
        os.removexattr(path, "system.posix_acl_access")
    mode = generator.choice([0o755, 0o755, 0o777, 0o750, 0o770, 0o705, 0o700] if is_directory else [0o644, 0o666, 0o640, 0o660, 0o604, 0o600])
    group_id, reader_bits = generator.choice([0, STAFF_GID]), generator.choice([None, None, None, 0, 4, 5, 6, 7])
    # Linux ignores an ACL whose mask is empty, and Samba reports it nevertheless.
    set_permissions(path, mode, group_id, None if reader_bits == 0 and not mode & 0o070 else reader_bits)
    if mode & 0o070 and generator.random() < 0.3:
        os.chmod(path, mode)  # That lowers the mask.


def change_tree(source, generator, write_times):
    files, directories = list_paths(source)
    kind = generator.choice(["create", "create", "replace", "edit", "permissions", "permissions", "swap", "rename", "delete", "directory"]) if len(files) > 2 else "create"
    new_path = f"{source.root}/" + "/".join([*generator.choices(DIRECTORY_NAMES, k=generator.randrange(3)), generator.choice(NAMES)])
    path, other_path = (f"{source.root}/{name}" for name in generator.sample(files, 2)) if len(files) > 2 else (None, None)
    if kind in ("create", "replace"):  # Such files have one size and write time, as after unpacking an archive.
        source.write_files({"new": generator.randbytes(generator.choice([64, 64, 64, 2 << 20]))})
        change_permissions(f"{source.root}/new", generator)
        os.setxattr(f"{source.root}/new", "user.DOSATTRIB", generator.choice([b"0x0", b"0x20", b"0x21"]) + b"\0")
        os.makedirs(os.path.dirname(new_path), exist_ok=True)
        # The old file stays allocated, so that its ID is not reused.
        retire_file(source, new_path if kind == "create" else path)
        os.rename(f"{source.root}/new", new_path if kind == "create" else path)
    elif kind == "edit":
        source.write_files({os.path.relpath(path, source.root): generator.randbytes(64)}, next(write_times))
    elif kind == "permissions":
        change_permissions(f"{source.root}/{generator.choice(files + directories)}", generator)
    elif kind == "swap":
        for old, new in (path, f"{source.root}/new"), (other_path, path), (f"{source.root}/new", other_path):
            os.rename(old, new)
    elif kind == "rename" and not os.path.exists(new_path):
        os.makedirs(os.path.dirname(new_path), exist_ok=True)
        os.rename(path, new_path)
    elif kind == "delete":
        retire_file(source, path)
    elif kind == "directory" and os.path.isdir(f"{source.root}/x"):
        retire_file(source, f"{source.root}/y")
        os.rename(f"{source.root}/x", f"{source.root}/y")


def retire_file(source, path):
    if os.path.exists(path):
        os.rename(path, f"{tempfile.mkdtemp(dir=source.directory)}/deleted")


def read_permitted(client, paths):
    contents = []
    for path in paths:
        with contextlib.suppress(SMBError):
            contents.append(client.read_file(path))
    return contents


def list_rights(client, paths):
    return {(path, access) for path in paths for access in (1, 2) if get_status(lambda: client.close(client.open(path, access))) == "STATUS_SUCCESS"}


def read_as_administrator(client, path=""):
    """Returns the files beneath path, whatever their ACLs."""
    files = {}
    for name in [*NAMES, *DIRECTORY_NAMES, *(f"{name} (migrated)" for name in NAMES)]:
        if get_status(lambda: client.close(client.open(path + name, options=0x4000))) != "STATUS_SUCCESS":
            continue
        if name in DIRECTORY_NAMES:
            files |= read_as_administrator(client, f"{path}{name}/")
        else:
            files[path + name] = client.with_handle(path + name, client.read, options=0x4000)
    return files


def run_seed(cluster, proxy, seed):
    generator, write_times, prefix = random.Random(seed), iter(range(1_600_000_010, 1_700_000_000, 10)), f"seed{seed}/"
    administrator, reader, disclosed = cluster.connect(0), connect_reader(cluster), set()
    with Source(types.SimpleNamespace(ports=[proxy.port], user=cluster.user, password=cluster.password)) as source:
        source_reader = add_reader_with_group(source)
        source.write_files({"z": b"The root never becomes empty."})
        for round_index in range(ROUND_COUNT):
            for run_index in range(RUNS_PER_ROUND):
                context, is_last = f"seed {seed}, round {round_index}, run {run_index}", run_index == RUNS_PER_ROUND - 1
                os.rename(f"{source.root}/z", f"{source.directory}/z")
                for _ in range(CHANGES_PER_RUN):
                    change_tree(source, generator, write_times)
                files = list_paths(source)[0]
                os.rename(f"{source.directory}/z", f"{source.root}/z")
                disclosed.update(read_permitted(source_reader, files))
                fault_index, is_kill = generator.randrange(1, 60), generator.random() < 0.7
                proxy.remaining_count = -1 if is_last or IS_CONTROL else fault_index
                process = source.start_migration("--confirm-deletions", "--connections", "1", *["--quick"] * (run_index % 2 == 0), destination=prefix)
                proxy.apply_fault = process.kill if is_kill else lambda: None
                result = wait_for_migration(process)
                copied = {path.removeprefix(prefix): content for path, content in read_as_administrator(administrator, prefix).items()}
                check(set(read_permitted(reader, [prefix + path for path in copied])) <= disclosed, f"{context}: the user reads only what the source has disclosed")
                if result.exit_status < 0:
                    continue
                check_equal(set(result.findings) - {"restricted", "access-removed"}, set(), f"{context}: other findings")
                expected = {path: open(f"{source.root}/{path}", "rb").read() for path in files}
                check(copied == expected, f"{context}: the gateway has the source's files", [path for path in {*copied, *expected} if copied.get(path) != expected.get(path)])
                source_rights = list_rights(source_reader, files)
                rights = {(path.removeprefix(prefix), access) for path, access in list_rights(reader, [prefix + path for path in files])}
                check_equal(rights - source_rights, set(), f"{context}: rights that the source denies")
                if not result.findings:
                    check_equal(source_rights - rights, set(), f"{context}: rights that are lost without a finding")


def run(cluster):
    proxy = FaultProxy(cluster.ports[0])
    for seed in SEEDS:
        run_seed(cluster, proxy, seed)


run_group_scenario(run)
