#!/usr/bin/python3
"""operator1-19: a retired site that reconnects stores an edit as a reference to packs that `gc` has deleted, although it has every byte.

A proxy makes the packs look one year old to `gc`.
--control: the gateway restarts before it reconnects, and then uploads the same edit whole.
"""
import time

from cluster import (
    BIN_DIRECTORY,
    IS_CONTROL,
    READ_WRITE,
    Proxy,
    Site,
    check,
    check_equal,
    make_content,
    require,
    run_scenario,
    wait_until,
)


class AgingProxy(Proxy):
    def forward_bytes(self, source, destination, is_request):
        year = time.gmtime().tm_year
        try:
            while data := source.recv(1 << 18):
                if not is_request and b"/packs/" in data:
                    data = data.replace(b"<LastModified>%d" % year, b"<LastModified>%d" % (year - 1))
                destination.sendall(data)
        except OSError:
            pass
        self.close_sockets([source, destination])


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben = london.connect("ana"), paris.connect("ben")
    ana.write_file("model.rvt", make_content("version 1", 6 << 20))
    london.drain_saves()
    require(wait_until(lambda: ben.read_labels() == {"model.rvt": "version 1"}), "paris caches version 1")
    paris.proxy.set_online(False)
    ben.with_handle("model.rvt", lambda handle: ben.write(handle, b"ben's edit\n"), access=READ_WRITE)
    ana.write_file("model.rvt", make_content("version 2"))
    london.drain_saves()
    time.sleep(3)
    london.run_command("retire", "paris", "--force")
    collector = Site(cluster, "collector", "firm-files", BIN_DIRECTORY, "")
    collector.proxy = AgingProxy(cluster.port)
    collector.write_config("firm-files", has_empty_state=False)
    collector.run_command("gc", "--retention", "1s", "--force", "--timeout", "30s")
    require(not cluster.list_versions(".sitefs/packs/"), "gc deletes the packs of version 1")
    require(london.run_command("reinstate", "paris").returncode == 0, "reinstate succeeds")
    if IS_CONTROL:
        paris.stop_gateway()
        paris.start_gateway()
    paris.proxy.set_online(True)
    paris.drain_saves()
    check_equal(london.run_command("verify", "--read-content").returncode, 0, "the bucket has every byte after paris has drained")
    check(wait_until(lambda: "ben's edit" in ana.read_labels().values()), "the edit has a name at london")


run_scenario(run_test)
