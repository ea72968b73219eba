#!/usr/bin/python3
"""clients5-10: two Linux machines mount with closetimeo=15, read a file in turn and close it. The first renames a temporary file onto it.

The save may fail, but the document must still exist (S27, C7). --control mounts with closetimeo=0, which defers no CLOSE.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest

NAMES = [f"plan{index}.dwg" for index in range(2)]
SCRIPT = r"""
perl -e 'sub read_file { open(my $file, "<", $_[0]) or die "PRECONDITION FAILED: read $_[0]: $!"; local $/; <$file> }
  for $name (@ARGV) {
    read_file("/second/$name"); read_file("/first/$name"); read_file("/second/$name");
    open(FILE, ">", "/first/$name.tmp") && syswrite(FILE, "version 2") && close(FILE) or die "PRECONDITION FAILED: write: $!";
    rename("/first/$name.tmp", "/first/$name") or print "rename onto $name: $!\n";
  }' """ + " ".join(NAMES)


def run_test(server):
    client = server.connect(0)
    for name in NAMES:
        client.write_file(name, b"version 1")
    server.ports *= 2
    run_guest(server, SCRIPT, mount_options=f",closetimeo={0 if IS_CONTROL else 15}", extra_programs=["perl"])
    server.drain(0)
    check_equal(sorted(set(NAMES) - set(client.list_directory())), [], "missing documents")


run_scenario(run_test, "--sites", "1", "--no-delay")
