#!/usr/bin/python3
"""A save replaces a model and its sidecar: two temporary files, two deletes, two renames.

While such saves from an outage are stored, the model is missing in the other office.
--control replaces one file after the other.
"""
from conflict_harness import *

SAVE_COUNT, SIZE, NAMES = 8, 1500000, ("model.dat", "sidecar.dat")


def save_document(client, number):
    for name in NAMES:
        client.write_file(f"project/{name}.{number}.tmp", make_content(f"{name} {number}", SIZE + number))
    for names in [NAMES[:1], NAMES[1:]] if IS_CONTROL else [NAMES]:
        for name in names:
            client.delete(f"project/{name}")
        for name in reversed(names):
            client.rename(f"project/{name}.{number}.tmp", f"project/{name}")


def run_case(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    bob.make_directory("project")
    for name in NAMES:
        bob.write_file(f"project/{name}", make_content(name, SIZE))
    cluster.wait_for_convergence("project")
    cluster.apply_fault("partition", 1)
    for number in range(1, SAVE_COUNT + 1):
        save_document(bob, number)
        time.sleep(1)
    time.sleep(3)
    cluster.apply_fault("heal", 1)
    samples = []

    def has_last_save():
        metadata = alice.list_directory("project").get("model.dat")
        samples.append((metadata.size - SIZE if metadata else "missing", time.monotonic()))
        return samples[-1][0] == SAVE_COUNT

    require(wait_until(has_last_save, 120, 0.02), "the last save arrives")
    groups = [list(group) for _, group in itertools.groupby(samples, lambda sample: sample[0])]
    runs = [(group[0][0], f"{group[-1][1] - group[0][1]:.1f} s") for group in groups]
    check(all(state != "missing" for state, _ in runs), "model.dat is in every listing", runs)


run_scenario(run_case, "--sites", "2")
