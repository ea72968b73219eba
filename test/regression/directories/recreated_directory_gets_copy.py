"""A computer copies a colleague's file on the server (as Linux cp does), removes its directory, and uses both names again.

The deleted file must not return as a conflict copy. --control copies with READ and WRITE.
"""
from client_harness import *


def run(server):
    producer, consumer = server.connect(0), server.connect(0)
    for turn in range(4):
        producer.make_directory("transfer")
        producer.write_file("transfer/scan.pdf", make_content(f"turn {turn}"))
        time.sleep(0.3)
        check_equal(list(consumer.list_directory("transfer")), ["scan.pdf"], f"names in turn {turn}")
        source, target = consumer.open("transfer/scan.pdf"), consumer.open(f"copy{turn}.pdf", READ_WRITE, CREATE)
        if IS_CONTROL:
            consumer.write(target, consumer.read(source))
        else:
            consumer.copy_ranges(source, target, [(0, 0, 4096)])
        consumer.close(target)
        consumer.close(source)
        consumer.delete_tree("transfer")
        producer, consumer = consumer, producer


run_scenario(run, "--sites", "2")
