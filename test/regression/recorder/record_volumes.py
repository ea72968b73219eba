#!/usr/bin/python3
"""Records SMB clients of two volumes under faults, for check_volumes.py. site01 is a pair; site02 and site03 are single gateways.

Every file has one writer, which numbers its versions. Both volumes use the same paths with different content.
test/audit runs on each volume at the same time, and adds colliding and stale editors.
--testbed needs a build of sitefs-testbed with volumes_testbed.patch applied.
"""
import argparse, datetime, glob, re, threading, tomllib, urllib.request
import testbed
from race_harness import *

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output_directory")
parser.add_argument("--testbed", required=True, help="directory of a sitefs-testbed whose cluster has the volume 'airport'")
parser.add_argument("--audit", help="the test/audit binary")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration", type=int, default=90)
parser.add_argument("--faults", default="pair,single,sequencer")
parser.add_argument("--pair-faults", default="kill,pause,stop,store,kill,partition,kill-standby")
parser.add_argument("--gc", action="store_true", help="run gc with retentions of 1 s meanwhile")
options = parser.parse_args()
testbed.BIN_DIRECTORY = options.testbed
SHARES, SITES, ERRORS = {"main": "files", "airport": "airport"}, ["site01", "site02", "site03"], (SMBError, OSError)
events, threads, start_time, deadline = [], [], time.time(), float("inf")
get_time = lambda: round(time.time() - start_time, 3)
is_running = lambda: time.time() < deadline
get_digest = lambda content: hashlib.sha1(content).hexdigest()[:16]
describe_error = lambda error: error.name if isinstance(error, SMBError) else "DISCONNECTED"


class VolumeClient(Client):
    """Connects to one volume's share, names its previous session at a logon, and acknowledges lease breaks."""

    def __init__(self, volume, site, user="observer"):
        super().__init__(int(cluster.sites[site]["smb_address"].split(":")[1]), user, 45)
        self.volume, self.site, self.previous_session_id, self.breaks, self.next_message = volume, site, 0, [], None

    def receive_exactly(self, length):
        if self.next_message is not None:
            message, self.next_message = self.next_message, None
            return message
        while True:
            prefix = super().receive_exactly(4)
            message = super().receive_exactly(struct.unpack(">I", prefix)[0])
            if message[24:32] != b"\xff" * 8:
                self.next_message = message
                return prefix
            if len(message) >= 108 and message[68] & 1:
                self.breaks.append(struct.pack("<HHI", 36, 0, 0) + message[72:88] + message[92:96] + bytes(8))

    def send_request(self, command, body, payload_bytes=0):
        if command == 0:
            self.breaks = []
        elif command == 1:
            body = body[:16] + struct.pack("<Q", self.previous_session_id) + body[24:]
        elif command == 3:
            share, self.previous_session_id = f"\\\\127.0.0.1\\{SHARES[self.volume]}".encode("utf-16le"), self.session_id
            body = struct.pack("<HHHH", 9, 0, 72, len(share)) + share
        response = super().send_request(command, body, payload_bytes)
        while self.breaks and command != 6:
            get_status(super().send_request, 18, self.breaks.pop(0))
        return response


def record(client, operation, path, function, **fields):
    """Runs function and returns its event. The bytes that function returns are recorded as a digest."""
    event = {"op": operation, "volume": client.volume, "site": client.site, "path": path, "start": get_time(), **fields}
    try:
        if isinstance(result := function(), bytes):
            event["digest"], event["size"] = get_digest(result), len(result)
    except ERRORS as error:
        event["error"] = describe_error(error)
    event["end"] = get_time()
    events.append(event)
    return event


def wait_until_renamed(client, source, target):
    end = time.time() + 5
    while time.time() < end:
        try:
            client.rename(source, target, True)
            return True
        except SMBError as error:
            if error.name != "STATUS_ACCESS_DENIED":
                raise
            time.sleep(0.05)
    return False


def save(client, path, content, kind, function=None):
    def replace_file():
        temporary_path = f"{path}.{os.urandom(4).hex()}.tmp"
        client.write_file(temporary_path, content, CREATE)
        # As on Windows, a rename onto a file that a reader of this office has open is refused. It is repeated for 5 s.
        if not wait_until_renamed(client, temporary_path, path):
            client.rename(temporary_path, path, True)
    event = record(client, "save", path, function or replace_file, digest=get_digest(content), kind=kind)
    if "error" in event:
        time.sleep(0.5)
    return "error" not in event


read = lambda client, path, operation="read", **fields: record(client, operation, path, lambda: client.read_file(path), **fields)


def write_durably(client, path, content, generator):
    """Writes 8 blocks through one durable handle, and reclaims it after each lost connection."""
    lease, block_size = (b"RqLs", os.urandom(16) + struct.pack("<I", 7) + bytes(12)), len(content) // 8
    open_file = lambda disposition, context: client.open(path, READ_WRITE, disposition, 0x40, 1, contexts=[lease, context], oplock=0xFF)
    handle, offset = open_file(generator.choice([OPEN, OVERWRITE_IF]), (b"DHnQ", bytes(16))), 0
    while offset < len(content):
        try:
            client.write(handle, content[offset:offset + block_size], offset)
            offset += block_size
            time.sleep(0.4 if offset < len(content) else 0)
        except OSError:
            event = {"op": "reclaim", "volume": client.volume, "site": client.site, "path": path, "start": get_time(), "answered_bytes": offset}
            try:
                while True:
                    try:
                        if not client.socket:
                            client.connect()
                        handle = open_file(OPEN, (b"DHnC", handle))
                        event["digest"], event["expected"] = get_digest(client.read(handle, 0, offset)), get_digest(content[:offset])
                        break
                    except ERRORS as error:
                        if describe_error(error) not in ("DISCONNECTED", "STATUS_DEVICE_NOT_READY") or get_time() > event["start"] + 50:
                            event["error"] = describe_error(error)
                            raise
                        time.sleep(0.1)
            finally:
                events.append({**event, "end": get_time()})
        except SMBError:
            get_status(client.close, handle)
            raise
    client.close(handle)


def run_writer(client, path, size, kind):
    generator, content = random.Random(f"{options.seed}{client.volume}{path}"), os.urandom(size)
    while is_running():
        if kind == "durable":
            content = os.urandom(size)
            save(client, path, content, kind, lambda: write_durably(client, path, content, generator))
        else:
            offset = generator.randrange(size - 200)
            content = content[:offset] + os.urandom(200) + content[offset + 200:]
            save(client, path, content, kind)
        time.sleep(generator.expovariate(1 / (0.3 if size < 1 << 20 else 1.5)))


def run_reader(client, paths):
    while is_running():
        time.sleep(0.5 if "error" in read(client, random.choice(paths)) else 0.06)


def run_reuse(client, name):
    """Saves a file, deletes it, and saves its bytes under a new name while gc may collect them. A third are server-side copies."""
    generator = random.Random(f"{options.seed}{client.volume}{name}")
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        source, target, content = f"reuse/{name}-{index}-source.dwg", f"reuse/{name}-{index}.dwg", os.urandom(generator.choice([200_000, 2_500_000, 5_000_000]))
        if not save(client, source, content, "source"):
            continue
        time.sleep(generator.uniform(1, 3))
        if index % 3 == 2:
            ranges = [(offset, offset, min(1 << 20, len(content) - offset)) for offset in range(0, len(content), 1 << 20)]
            copy_file = lambda: client.with_handle(source, lambda original: client.with_handle(target, lambda copy: client.copy_ranges(original, copy, ranges), READ_WRITE, CREATE, 0x40))
            save(client, target, content, "server copy", copy_file)
        record(client, "delete", source, lambda: client.delete(source))
        if index % 3 != 2:
            time.sleep(generator.uniform(0, 7))
            save(client, target, content + os.urandom(generator.choice([0, 100])), "save as")


def run_cold_tree(reader, trees, writer):
    """Reads each tree once at another site, while writer, if set, replaces files ahead of the reader."""
    for paths in trees:
        for index, path in enumerate(paths):
            if writer and index % 10 == 5:
                save(writer, random.choice(paths[index:]), os.urandom(20_000), "cold")
            if index % 15 == 0:
                record(reader, "list", path, lambda: reader.list_directory(os.path.dirname(path)))
            time.sleep(0.5 if "error" in read(reader, path, kind="cold") else 0.02)
            if not is_running():
                return
        time.sleep(options.duration / 12)


def run_presence_holder(client):
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        path = f"presence/{client.volume}-{client.site}-{index}.dwg"
        if save(client, path, os.urandom(500), "presence"):
            record(client, "hold", path, lambda: client.with_handle(path, lambda handle: [time.sleep(1) or client.query_metadata(handle) for _ in range(16) if is_running()], READ_WRITE, OPEN, 0x40, 1))


def run_command(volume, site, operation, *arguments, **fields):
    event = {"op": operation, "volume": volume, "site": site, "start": get_time(), **fields}
    for member in cluster.sites[site].get("members") or [cluster.sites[site]]:
        result = subprocess.run(["timeout", "-s", "INT", "-k", "5", "40" if operation == "gc" else "70", f"{BIN_DIRECTORY}/sitefs", "--config", member["config_file"], "--volume", volume, *arguments], capture_output=True, text=True)
        if result.returncode == 0 or operation == "gc":
            break
    events.append({**event, "end": get_time(), "exit_code": result.returncode, "output": result.stdout[-8000:], "stderr": result.stderr[-600:]})


def repeat_command(interval, function):
    for index in itertools.takewhile(lambda _: is_running(), itertools.count()):
        function(index)
        time.sleep(interval)


def set_store_age(volume, days):
    opener.open(f"{store_urls[volume]}/_testbed/faults", json.dumps({"backdate_seconds": days * 86400}).encode()).read()


def run_collector(volume, index):
    """Advances the stand-in store's timestamps by 3 days first, because gc deletes only packs that are 48 hours old."""
    set_store_age(volume, 297 - 3 * index)
    run_command(volume, "site01", "gc", "gc", "--retention", "1s", "--handoff-retention", "1s", "--force", "--timeout", "30s", "--work-directory", f"{cluster.directory}/gc-{volume}")


def hold_fault(action, node, seconds):
    event = {"op": "fault", "action": action, "node": node, "start": get_time()}
    cluster.apply_fault(action, node)
    time.sleep(seconds)
    cluster.apply_fault({"partition": "heal", "pause": "resume"}.get(action, "start"), node)
    events.append({**event, "end": get_time()})


def wait_for_primary_index():
    """Waits until the pair is protected, and returns the index of the member whose SMB port is open."""
    members, begin = cluster.sites["site01"]["members"], get_time()
    get_exit_code = lambda member: subprocess.run([f"{BIN_DIRECTORY}/sitefs", "--config", member["config_file"], "pair", "status"], capture_output=True).returncode
    is_protected = wait_until(lambda: all(get_exit_code(member) == 0 for member in members), 60, 0.5)
    events.append({"op": "protection", "start": begin, "end": get_time(), "is_protected": bool(is_protected)})
    with socket.socket() as probe:
        return int(probe.connect_ex(("127.0.0.1", int(members[0]["smb_address"].split(":")[1]))) != 0)


def inject_faults(group):
    generator, pair_faults = random.Random(f"{options.seed}{group}"), itertools.cycle(options.pair_faults.split(","))
    while time.sleep(generator.uniform(2, 5)) or time.time() < deadline - 8:
        seconds = generator.uniform(1, 6)
        if group == "single":
            hold_fault(generator.choice(["kill", "kill", "stop", "pause", "partition"]), generator.choice(SITES[1:]), seconds)
        elif group.endswith("sequencer"):
            node = group + generator.choice("12") if group != "sequencer" or generator.random() < 0.3 else "sequencer1"
            other_node, kills_both = node[:-1] + "21"[int(node[-1]) - 1], generator.random() < 0.3
            other_fault = threading.Thread(target=hold_fault, args=("kill", other_node, seconds))
            if kills_both:
                other_fault.start()
            hold_fault(generator.choice(["kill", "kill", "kill", "pause", "partition"]), node, seconds)
            if kills_both:
                other_fault.join()
        else:
            primary_index, action = wait_for_primary_index(), next(pair_faults)
            if action == "store":
                hold_fault("pause", generator.choice(["store1", "airport-store"]), seconds + 3)
                time.sleep(3)
            elif action in ("partition", "split"):
                hold_fault(action, "site01", seconds)
                time.sleep(3)
            else:
                hold_fault(action.removesuffix("-standby"), "site01" + "ab"[primary_index ^ action.endswith("-standby")], seconds + 2)


def start_thread(function, *arguments):
    def run_function():
        try:
            function(*arguments)
        except Exception:
            events.append({"op": "harness error", "start": get_time(), "end": get_time(), "trace": traceback.format_exc()})
    threads.append(threading.Thread(target=run_function))
    threads[-1].start()


def join_threads():
    while threads:
        threads.pop().join()


def drain_all():
    for volume, site in itertools.product(SHARES, SITES):
        start_thread(run_command, volume, site, "drain", "drain", "--timeout", "60s")
    join_threads()
    time.sleep(3)


def read_final_state(volume, site):
    client = VolumeClient(volume, site)
    for directory in ("docs", "reuse", "cold", "presence"):
        paths = [f"{directory}/{name}" for name, (size, _) in client.list_tree(directory).items() if size is not None and not name.endswith(".tmp")]
        workers = [threading.Thread(target=lambda part, reader: [read(reader, path, "final") for path in part], args=(paths[index::8], VolumeClient(volume, site))) for index in range(8)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
    for snapshot in [event for event in events if event["op"] == "snapshot" and event["volume"] == volume and event["exit_code"] == 0 and site == SITES[int(event["name"][1:]) % 3]]:
        for path, *_ in documents:
            record(client, "snapshot read", path, lambda: client.read_file(f"docs/.sitefs-snapshots/{snapshot['name']}/{path[5:]}"), name=snapshot["name"])


def start_audit(volume):
    description_path = f"{options.output_directory}/{volume}-cluster.json"
    json.dump({**cluster.description, "share": SHARES[volume]}, open(description_path, "w"))
    process = subprocess.Popen([options.audit, "record", description_path, f"{options.output_directory}/{volume}-audit.json.gz", "--duration", f"{options.duration + 8}s", "--rate", "8", "--sessions", "16",
                                "--mean-size", "16384", "--large-directory-files", "200", "--max-edit-time", "15s", "--wait-for-signal"], stderr=subprocess.PIPE, text=True)
    require("created the files" in process.stderr.readline(), "the audit creates its files")
    audits.append(process)


def write_audit_faults(volume):
    """A fault of a pair's member counts as 5 s of downtime of its site."""
    format_time = lambda seconds: datetime.datetime.fromtimestamp(start_time + seconds, datetime.timezone.utc).isoformat()
    with open(f"{options.output_directory}/{volume}-faults.jsonl", "w") as output:
        for fault in (event for event in events if event["op"] == "fault"):
            node, end = fault["node"], fault["end"]
            if node in ("site01a", "site01b"):
                node, end = "site01", fault["start"] + 5
            elif node == {"main": "store1", "airport": "airport-store"}[volume]:
                node = "store"
            output.write(json.dumps({"node": node, "action": fault["action"], "start": format_time(fault["start"]), "end": format_time(end)}) + "\n")


def prepare_volume(volume):
    client = VolumeClient(volume, "site01", "ana")
    for directory in ["docs", "reuse", "presence", "cold", *sorted({os.path.dirname(os.path.dirname(path)) for paths in trees for path in paths}), *sorted({os.path.dirname(path) for paths in trees for path in paths})]:
        client.make_directory(directory)
    for path in itertools.chain(*trees):
        save(client, path, os.urandom(20_000), "cold")
    for path, site, size, kind in documents:
        writer = writers[volume, path] = VolumeClient(volume, site, "ben")
        require(wait_until(lambda: writer.exists("docs"), 40), "docs reaches every site")
        save(writer, path, os.urandom(size), "initial")
    cold_writers[volume] = client


os.makedirs(options.output_directory, exist_ok=True)
documents = [(f"docs/{kind}-{site}-{size}.dwg", site, size, kind) for site in SITES for kind, size in (("durable", 32768), ("durable", 400_000), ("durable", 1_600_000), ("commit", 3000), ("commit", 90_000), ("commit", 2_000_000))]
trees = [[f"cold/tree{tree}/part{index // 15}/file{index:02}.dwg" for index in range(45)] for tree in range(5)]
writers, cold_writers, audits = {}, {}, []
cluster = Cluster("--pairs", "--sitefs", f"{BIN_DIRECTORY}/sitefs")
try:
    store_urls = {volume: tomllib.load(open(f"{cluster.directory}/{node}/config.toml", "rb"))["store"]["endpoints"][0] for volume, node in (("main", "sequencer1"), ("airport", "airport-sequencer1"))}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for volume in SHARES:
        if options.gc:
            set_store_age(volume, 300)
        start_thread(prepare_volume, volume)
        if options.audit:
            start_thread(start_audit, volume)
    join_threads()
    drain_all()
    deadline = time.time() + options.duration
    events.append({"op": "load", "start": get_time(), "end": get_time() + options.duration})
    for audit in audits:
        audit.send_signal(signal.SIGHUP)
    for volume in SHARES:
        for path, _, size, kind in documents:
            start_thread(run_writer, writers[volume, path], path, size, kind)
        for site in SITES:
            start_thread(run_reader, VolumeClient(volume, site), [path for path, *_ in documents])
            start_thread(run_reuse, VolumeClient(volume, site, "cat"), site)
            start_thread(run_presence_holder, VolumeClient(volume, site, "dan"))
            start_thread(repeat_command, 2, lambda _, volume=volume, site=site: run_command(volume, site, "presence", "open-files", "--json"))
        start_thread(run_cold_tree, VolumeClient(volume, "site02"), trees, cold_writers[volume])
        start_thread(run_cold_tree, VolumeClient(volume, "site03"), trees[::-1], None)
        start_thread(repeat_command, 12, lambda index, volume=volume: run_command(volume, SITES[1 + index % 2], "snapshot", "snapshot", "create", "docs", f"s{index}", name=f"s{index}"))
        if options.gc:
            start_thread(repeat_command, 0.5, lambda index, volume=volume: run_collector(volume, index))
    for group in filter(None, options.faults.replace("sequencer", "sequencer,airport-sequencer").split(",")):
        start_thread(inject_faults, group)
    join_threads()
    wait_for_primary_index()
    drain_all()
    for volume in SHARES:
        start_thread(run_command, volume, "site02", "verify", "verify", "--read-content")
        for site in SITES:
            start_thread(read_final_state, volume, site)
    join_threads()
    for audit in audits:
        require(audit.wait(120) == 0, f"the audit writes its history: {audit.stderr.read()}")
    for volume in SHARES:
        write_audit_faults(volume)
        events.append({"op": "store counts", "volume": volume, "start": 0, "end": 0, "counts": json.load(opener.open(f"{store_urls[volume]}/_testbed/counts"))})
    for site in SITES[1:]:
        directory = f"{cluster.directory}/{site}/data"
        for token_path in glob.glob(f"{directory}/admin-token"):
            metrics = opener.open(urllib.request.Request(f"http://{cluster.sites[site]['admin_address']}/metrics", headers={"Authorization": "Bearer " + open(token_path).read().strip()})).read().decode()
            open(f"{options.output_directory}/{site}.metrics", "w").write(metrics)
finally:
    for audit in audits:
        audit.kill()
    for path in glob.glob(f"{cluster.directory}/*/log"):
        shutil.copy(path, f"{options.output_directory}/{path.split('/')[-2]}.log")
        events += [{"op": "crash", "start": 0, "end": 0, "log": path, "line": line} for line in open(path, errors="replace") if re.match("panic|fatal error", line)]
    json.dump({"start_time": start_time, "options": vars(options), "load_average": os.getloadavg()[0], "events": events}, open(f"{options.output_directory}/history.json", "w"))
    cluster.stop()
