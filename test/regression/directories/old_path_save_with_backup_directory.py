"""edits1-8: a save by an old path fails if it first creates its existing backup directory. Control: no rename."""

from conflict_harness import IS_CONTROL, check, get_status, make_content, run_scenario


def make_directories(client, path):
    """Follows pathlib.Path.mkdir(parents=True, exist_ok=True)."""
    if get_status(client.make_directory, path) == "STATUS_OBJECT_PATH_NOT_FOUND":
        make_directories(client, path.rpartition("/")[0])
        client.make_directory(path)


def save_with_backup(client):
    make_directories(client, "p/Tower/Backup")
    client.write_file("p/Tower/save.tmp", make_content("bob"))
    client.rename("p/Tower/plan.dwg", "p/Tower/Backup/plan.dwg")
    client.rename("p/Tower/save.tmp", "p/Tower/plan.dwg")


def test_old_path_save_with_backup_directory(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    alice.make_directory("p/Tower")
    alice.make_directory("p/Tower/Backup")
    alice.write_file("p/Tower/plan.dwg", make_content("base"))
    cluster.wait_for_convergence("p")
    bob.read_file("p/Tower/plan.dwg")
    name = "Tower" if IS_CONTROL else "Tower 2"
    if not IS_CONTROL:
        alice.rename("p/Tower", f"p/{name}")
    cluster.wait_for_convergence("p")
    status = get_status(save_with_backup, bob)
    check(status == "STATUS_SUCCESS", "the save succeeds", status)
    labels = cluster.wait_for_convergence("p")
    check(labels[f"{name}/plan.dwg"] == "bob", "the save reaches the directory", labels)


run_scenario(test_old_path_save_with_backup_directory, "--sites", "2")
