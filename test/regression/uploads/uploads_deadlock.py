#!/usr/bin/python3
"""Two offices save, tag and rename the same files for a few seconds each, with no fault. Afterwards both gateways must store everything.

The race is random, so the script runs up to ROUND_COUNT rounds on new files. --control leaves the renames out, and
--no-tags the tags.
"""
from client_harness import *

ROUND_COUNT, FILE_COUNT, EDIT_SECONDS, STALL_SECONDS, MAX_SECONDS = 20, 80, 4, 45, 150


def edit_file(client, name, seed):
    generator, deadline = random.Random(seed), time.monotonic() + EDIT_SECONDS
    mean_interval = generator.choice([0.03, 0.08, 0.2])
    names = [name, name.replace(".dwg", ".bak"), name.replace("plan", "option")]
    names = generator.choice([names, names[:2], names[::2]])
    while time.monotonic() < deadline:
        source, destination = generator.sample(names, 2)
        operation = generator.choice(["save", "save", "tag", "tag", "rename", "rename"])
        if operation == "save":
            get_status(client.with_handle, source, lambda handle: client.write(handle, generator.randbytes(4096)), access=READ_WRITE, disposition=OPEN_IF)
        elif operation == "rename" and not IS_CONTROL:
            get_status(client.rename, source, destination, True)
        elif operation == "tag" and "--no-tags" not in sys.argv:
            get_status(client.write_file, source + generator.choice([":tag", ":comment"]), generator.randbytes(100))
        time.sleep(generator.expovariate(1 / mean_interval))


def find_stalled_backlog(server, site_index):
    """Returns None once the site has stored everything, or its list of transfers if the backlog is constant for STALL_SECONDS."""
    last_output, last_change_time = None, time.monotonic()
    while (result := server.run_command(site_index, "drain", "--timeout", "5s")).returncode:
        require("unstored" in result.stdout, f"drain reports a backlog: {result.stdout}")
        if result.stdout != last_output:
            last_output, last_change_time = result.stdout, time.monotonic()
        if time.monotonic() - last_change_time > STALL_SECONDS:
            return server.run_command(site_index, "transfers").stdout
    return None


def run(server):
    clients = [server.connect_all() for _ in range(FILE_COUNT)]
    deadline = time.monotonic() + MAX_SECONDS
    for round_index in range(ROUND_COUNT):
        names = [f"plan-{round_index}-{index}.dwg" for index in range(FILE_COUNT)]
        for name in names:
            clients[0][0].write_file(name, make_content(name))
        require(wait_until(lambda: all(map(clients[0][1].exists, names))), "the files reach site02")
        threads = [threading.Thread(target=edit_file, args=(client, name, f"{name} {site_index}")) for name, pair in zip(names, clients) for site_index, client in enumerate(pair)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        for site_index in (0, 1):
            if transfers := find_stalled_backlog(server, site_index):
                clients[0][site_index].write_file("probe.txt", b"probe")
                require(wait_until(lambda: clients[0][1 - site_index].exists("probe.txt")), "the store is reachable")
                listings = [{name: metadata.write_time for name, metadata in client.list_directory().items()} for client in clients[0]]
                print("names that differ between the sites:", sorted({name for name, _ in listings[0].items() ^ listings[1].items()}))
                return check(False, f"round {round_index}: site index {site_index} stores its saves", transfers)
        print(f"ok:   round {round_index}", flush=True)
        if time.monotonic() > deadline:
            break


run_scenario(run, "--sites", "2")
