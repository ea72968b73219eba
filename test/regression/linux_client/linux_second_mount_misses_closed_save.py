#!/usr/bin/python3
"""Two users of one Linux machine mount the share. By default the mounts share a connection and its client GUID. A save that was closed
through one mount must be visible through the other (B8).

--control gives each mount its own connection.
"""
from client_harness import IS_CONTROL, run_scenario
from guest import run_guest
from impacket.ntlm import compute_nthash

USER_CONFIG = "".join(f'[[smb.users]]\nname = "{user}"\nnt_hash = "{compute_nthash("password").hex()}"\n' for user in ("ana", "ben"))
SCRIPT = r"""
for user in ana ben; do
  mkdir /$user; mount -t cifs //10.0.2.100/files /$user -o ip=10.0.2.100,user=$user,OPTIONS || echo PRECONDITION FAILED
done
perl -e 'sub read_file { open(my $file, "<", $_[0]) or die "PRECONDITION FAILED: read $_[0]: $!"; local $/; <$file> }
  sub write_file { my $file; open($file, $_[0], $_[1]) && syswrite($file, $_[2]) && close($file) or die "PRECONDITION FAILED: write $_[1]: $!" }
  sub check_equal { print $_[0] eq $_[1] ? "ok:   $_[2]\n" : "FAIL: $_[2]; expected [$_[1]]; got [$_[0]]\n" }
  for $index (0 .. 2) {
    write_file(">", "/ana/size$index", "N" x 5000);
    check_equal(-s "/ben/size$index", 5000, "size after a closed save");
    write_file("+<", "/ana/data$index", "A");
    open($file, "+<", "/ana/data$index"); select(undef, undef, undef, 0.3); sysseek($file, 1, 0); syswrite($file, "B"); close($file);
    check_equal(read_file("/ben/data$index"), "ABd;", "content after two closed writes");
  }'
umount /ana /ben
"""


def run_test(server):
    client = server.connect(0)
    for index in range(3):
        for prefix in ("size", "data"):
            client.write_file(f"{prefix}{index}", b"old;")
    server.ports *= 2
    options = "vers=3.1.1,pass=password" + (",nosharesock" if IS_CONTROL else "")
    run_guest(server, SCRIPT.replace("OPTIONS", options), extra_programs=["perl"])


run_scenario(run_test, "--sites", "1", "--no-delay", "--gateway-config", USER_CONFIG)
