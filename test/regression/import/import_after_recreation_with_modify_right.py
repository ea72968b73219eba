#!/usr/bin/python3
"""operator6-3: a rewritten key does not keep the name of a file that a user with Modify rights saved by delete and create.

--control gives that user full control.
"""
from accesslib import FULL, IS_CONTROL, check, encode_ace, encode_descriptor, put_plain_object, require, run_scenario, wait_until

PATH, INHERITABLE, MODIFY = "reports/report.csv", 0x03, 0x1301BF


def run_test(cluster):
    admin, bob = cluster.connect(0, "admin"), cluster.connect(0, "bob")
    admin.make_directory("reports", encode_descriptor([encode_ace("admin", FULL, INHERITABLE), encode_ace("bob", FULL if IS_CONTROL else MODIFY, INHERITABLE)]))

    def import_content(content):
        cluster.drain_sites(delay=2)  # The time of an object has whole seconds.
        put_plain_object(cluster, PATH, content)
        require(cluster.run_command(0, "import").returncode in (0, 3), "import ends")
        wait_until(lambda: content in [admin.read_file(f"reports/{name}") for name in admin.list_directory("reports")])

    import_content(b"first")
    bob.read_file(PATH)
    bob.delete(PATH)
    bob.write_file(PATH, b"edited")
    import_content(b"later")
    check(admin.read_file(PATH) == b"later", f"the later content has the name: {admin.list_directory('reports')}")


run_scenario(run_test, "--no-delay", site_count=1)
