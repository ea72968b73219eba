"""edits1-6: an editor who deletes a colleague's rows gets a copy of their own save. Control: other rows."""
import random

from conflict_harness import IS_CONTROL, check, run_scenario


def test_removing_colleagues_rows_makes_copy(cluster):
    alice, bob = cluster.connect(0, "alice"), cluster.connect(1, "bob")
    alice.make_directory("p")
    rows = [f"D{index:03},{random.Random(index).randbytes(12).hex()}\n".encode() for index in range(45)]
    alice.write_file("p/doors.csv", b"".join(rows[:40]))
    cluster.wait_for_convergence("p")
    bob.read_file("p/doors.csv")
    alice.write_file("p/doors.csv", b"".join(rows))
    cluster.wait_for_convergence("p")
    bob.read_file("p/doors.csv")
    rows[3] = b"D003,changed\n"
    bob.write_file("p/doors.csv", b"".join(rows))
    bob.read_file("p/doors.csv")
    start_index = 20 if IS_CONTROL else 40
    del rows[start_index:start_index + 5]
    bob.write_file("p/doors.csv", b"".join(rows))
    names = list(cluster.wait_for_convergence("p"))
    check(names == ["doors.csv"], "taking turns makes no copy", names)


run_scenario(test_removing_colleagues_rows_makes_copy, "--sites", "2")
