#!/usr/bin/python3
"""Two users of one Linux machine mount the share. By default the mounts share a connection and its
client GUID. Both read a file and close it, and then one renames a temporary file onto it. The document must still exist (S27).

--control gives each mount its own connection.
"""
from client_harness import IS_CONTROL, check_equal, run_scenario
from guest import run_guest
from impacket.ntlm import compute_nthash

USER_CONFIG = "".join(f'[[smb.users]]\nname = "{user}"\nnt_hash = "{compute_nthash("password").hex()}"\n' for user in ("ana", "ben"))
SCRIPT = r"""
for user in ana ben; do
  mkdir /$user; mount -t cifs //10.0.2.100/files /$user -o ip=10.0.2.100,user=$user,OPTIONS || echo PRECONDITION FAILED
done
perl -e 'sub read_file { open(my $file, "<", $_[0]) or die "PRECONDITION FAILED: read $_[0]: $!"; local $/; <$file> }
  for $name (@ARGV) {
    read_file("/ben/$name"); read_file("/ana/$name"); read_file("/ben/$name");
    open(FILE, ">", "/ana/$name.tmp") && syswrite(FILE, "version 2") && close(FILE) or die "PRECONDITION FAILED: write: $!";
    rename("/ana/$name.tmp", "/ana/$name") or print "rename onto $name: $!\n";
  }' NAMES
umount /ana /ben
"""
NAMES = [f"plan{index}.dwg" for index in range(5)]


def run_test(server):
    client = server.connect(0)
    for name in NAMES:
        client.write_file(name, b"version 1")
    server.ports *= 2
    options = "vers=3.1.1,pass=password" + (",nosharesock" if IS_CONTROL else "")
    run_guest(server, SCRIPT.replace("NAMES", " ".join(NAMES)).replace("OPTIONS", options), extra_programs=["perl"])
    check_equal(sorted(set(NAMES) - set(client.list_directory())), [], "missing documents")


run_scenario(run_test, "--sites", "1", "--no-delay", "--gateway-config", USER_CONFIG)
