"""Steps of the scripts in which alice revokes the access of bob to fees.docx."""
from accesslib import *

WITHOUT_BOB = allow_users("alice", "carol")


def save_by_temporary_file(client, directory, name, label, descriptor=None):
    client.read_file(f"{directory}/{name}")
    client.write_file(f"{directory}/~WRD0001.tmp", make_content(label, 4000), descriptor)
    client.rename(f"{directory}/{name}", f"{directory}/~WRL0002.tmp")
    client.rename(f"{directory}/~WRD0001.tmp", f"{directory}/{name}")
    client.delete(f"{directory}/~WRL0002.tmp")


def prepare_directories(cluster, directories):
    """Returns alice at site01 and carol at site02, who have both loaded fees.docx in each of directories."""
    alice, carol = cluster.connect(0, "alice"), cluster.connect(1, "carol")
    for directory in directories:
        alice.make_directory(directory, allow_users("alice", "bob", "carol", flags=3))
        alice.write_file(f"{directory}/fees.docx", make_content("original", 4000))
    cluster.drain_sites()
    for directory in directories:
        for client in alice, carol:
            wait_until(lambda client=client, directory=directory: client.read_file(f"{directory}/fees.docx"))
    return alice, carol


def drain_site(cluster, site_index):
    require(cluster.run_command(site_index, "drain", "--timeout", "60s").returncode == 0, f"site index {site_index} drains within 60 s")


def check_revocation(cluster, directories):
    cluster.drain_sites()
    cluster.drain_sites()
    bob = cluster.connect(0, "bob")
    for directory in directories:
        results = {name: try_call(bob.read_file, f"{directory}/{name}") for name in bob.list_directory(directory)}
        labels = {name: get_label(result) for name, result in results.items()}
        check(results and all(map(is_denied, results.values())), f"{directory}: bob can read no file; actual: {labels}")
