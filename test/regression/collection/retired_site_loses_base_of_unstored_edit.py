#!/usr/bin/python3
"""journal-41: a site edits part of a file that it has not cached, and is retired before it stores the edit. After gc and its return, no file has the edited content.

A proxy makes the packs look one year old to `gc`. --control leaves out the gc run.
"""
import time

from cluster import BIN_DIRECTORY, IS_CONTROL, READ_WRITE, Proxy, Site, check, make_content, require, run_scenario, wait_until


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


def refuse_pack_read(request_line):
    if request_line.startswith("GET /firm-files/.sitefs/packs/"):
        raise ConnectionResetError("the proxy refuses reads of packs")


def run_test(cluster):
    london, paris = cluster.add_site("london"), cluster.add_site("paris")
    ana, ben, original, patch = london.connect("ana"), paris.connect("ben"), make_content("version 1", 6 << 20), b"ben's edit\n"
    paris.proxy.on_request = refuse_pack_read
    ana.write_file("model.rvt", original)
    require(wait_until(lambda: "model.rvt" in ben.list_directory(), 60), "paris lists version 1")
    handle = ben.open("model.rvt", READ_WRITE)
    paris.proxy.set_online(False)
    ben.write(handle, patch)
    ben.close(handle)
    ana.write_file("model.rvt", make_content("version 2"))
    london.drain_saves()
    time.sleep(3)
    require(london.run_command("retire", "paris", "--force").returncode == 0, "retire succeeds")
    if not IS_CONTROL:
        collector = Site(cluster, "collector", "firm-files", BIN_DIRECTORY, "")
        collector.proxy = AgingProxy(cluster.port)
        collector.write_config("firm-files", has_empty_state=False)
        collector.run_command("gc", "--retention", "1s", "--force", "--timeout", "30s")
        require(not cluster.list_versions(".sitefs/packs/"), "gc deletes the packs of version 1")
    require(london.run_command("reinstate", "paris").returncode == 0, "reinstate succeeds")
    paris.proxy.on_request = None
    paris.proxy.set_online(True)
    edited = patch + original[len(patch):]
    is_readable = wait_until(lambda: any(ana.try_read_file(name) == edited for name in ana.list_directory()), 120 if IS_CONTROL else 20, 1)
    print(paris.run_command("conflicts").stdout)
    check(is_readable, "london has a file with the edited content")


run_scenario(run_test)
