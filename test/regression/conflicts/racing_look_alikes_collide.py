#!/usr/bin/python3
"""Two offices each create a file and a directory whose names are look-alikes (micro sign and mu) during an outage.

Each author must find their files under their own paths afterwards (S10, B8). --control leaves the outage out.
"""
from client_harness import IS_CONTROL, check, get_labels, make_content, run_scenario

STEMS = ["10 \u00b5m", "10 \u03bcm"]


def run(server):
    clients = server.connect_all()
    if not IS_CONTROL:
        server.apply_fault("partition", "site02")
    for index, (client, stem) in enumerate(zip(clients, STEMS, strict=True)):
        client.make_directory(stem)
        client.write_file(f"{stem}/filter{index}.dwg", make_content(f"author {index}"))
        client.write_file(f"{stem}.dwg", make_content(f"author {index}"))
        if IS_CONTROL:
            server.wait_for_convergence()
    server.apply_fault("heal", "site02")
    labels = get_labels(server.wait_for_convergence())
    for index, stem in enumerate(STEMS):
        for path in (f"{stem}/filter{index}.dwg", f"{stem}.dwg"):
            check(clients[index].exists(path), f"{path!a} exists")
    print(ascii(labels))


run_scenario(run, "--sites", "2")
