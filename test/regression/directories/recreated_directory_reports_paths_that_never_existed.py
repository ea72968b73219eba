#!/usr/bin/python3
"""tree2-10: two offices take turns to delete a build directory and make it again.

A notice must name a path that a file has had. --control overwrites the file instead.
"""
import time

from storage_harness import IS_CONTROL, check_condition, run_scenario


def run_test(cluster):
    cluster.start_store()
    cluster.add_sequencer()
    london, paris = cluster.add_gateway("london"), cluster.add_gateway("paris", link_arguments=[])
    ana, ben = london.connect("ana"), paris.connect("ben")

    def synchronize_sites():
        for _ in range(2):
            london.drain()
            paris.drain()
            time.sleep(1.5)

    for index, client in enumerate([ana, ben, ana]):
        if client.list_directory():
            time.sleep(35)  # The delete of a recent arrival makes a conflict copy.
            for path in "out/objects/main.o", "out/objects", "out":
                if not IS_CONTROL:
                    client.delete(path)
        if not client.list_directory():
            client.make_directory("out")
            client.make_directory("out/objects")
        client.write_file("out/objects/main.o", client.user.encode() + bytes([index]))
        synchronize_sites()
    output = london.run_command("conflicts").stdout
    check_condition("out/main.o" not in output, "no notice names out/main.o", output)


run_scenario(run_test)
