#!/usr/bin/python3
"""Two Linux machines of one office read a file in turn and close it. Then the first saves it by renaming a temporary file onto it.

The save may fail, but the document must still exist (S27, C7). Each mount has its own client GUID. --control waits 3 s before the save.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest

SCRIPT = r"""
perl -e 'sub read_file { open(my $file, "<", $_[0]) or die "PRECONDITION FAILED: read $_[0]: $!"; local $/; <$file> }
  for $name (@ARGV) {
    read_file("/second/$name"); read_file("/first/$name"); read_file("/second/$name");
    sleep DELAY_SECONDS;
    open(FILE, ">", "/first/$name.tmp") && syswrite(FILE, "version 2") && close(FILE) or die "PRECONDITION FAILED: write: $!";
    rename("/first/$name.tmp", "/first/$name") or print "rename onto $name: $!\n";
  }' NAMES
"""
NAMES = [f"plan{index}.dwg" for index in range(5)]


def run(server):
    client = server.connect(0)
    for name in NAMES:
        client.write_file(name, b"version 1")
    server.ports *= 2
    run_guest(server, SCRIPT.replace("DELAY_SECONDS", "3" if IS_CONTROL else "0").replace("NAMES", " ".join(NAMES)), extra_programs=["perl"])
    check_equal(sorted(set(NAMES) - set(client.list_directory())), [], "missing documents")


run_scenario(run, "--sites", "1", "--no-delay")
