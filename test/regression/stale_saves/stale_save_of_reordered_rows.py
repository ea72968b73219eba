"""edits1-4: a stale save that moves a row undoes its delete with no copy. Control: distant rows move."""

from conflict_harness import IS_CONTROL, check, run_scenario


def test_stale_save_of_reordered_rows(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    rows = [f"D{index:03},door,oak,900,2100,FD30,level 1,qty=100\n".encode() for index in range(12)]
    alice.write_file("p/doors.csv", b"".join(rows))
    cluster.wait_for_convergence("p")
    bob.read_file("p/doors.csv")
    alice.write_file("p/doors.csv", b"".join(rows[:6] + rows[7:]))
    cluster.wait_for_convergence("p")
    index = 1 if IS_CONTROL else 5
    rows[index], rows[index + 1] = rows[index + 1], rows[index]
    bob.write_file("p/doors.csv", b"".join(rows))
    names = list(cluster.wait_for_convergence("p"))
    if not check("doors (conflict site01).csv" in names, "the edit of alice has a copy", names):
        cluster.print_versions("p/doors.csv")


run_scenario(test_stale_save_of_reordered_rows, "--sites", "2")
