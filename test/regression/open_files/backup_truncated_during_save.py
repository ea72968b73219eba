#!/usr/bin/python3
"""smbclient's tar and rclone take a file's size from the listing. During a colleague's save in place, that is the size of the
unfinished save, while reads return the previous version. A tool that succeeds must deliver one version.

Version 1 is 1,000,000 times "A", and version 2 is 100,000 times "B". --control closes the save first.
"""
import tarfile
from client_harness import *

OLD, NEW = b"A" * 1000000, b"B" * 100000


def run(server):
    writer, output_directory, port = server.connect(0), tempfile.mkdtemp(dir=server.directory), server.ports[0]
    writer.make_directory("project")
    writer.write_file("project/plan.dwg", OLD)
    handle = writer.open("project/plan.dwg", READ_WRITE, OVERWRITE_IF)
    writer.write(handle, NEW)
    if IS_CONTROL:
        writer.close(handle)

    def check_tool(command, read_output):
        if subprocess.run(command, capture_output=True).returncode == 0:
            content = read_output()
            check(content in (OLD, NEW), f"{command[0]} exits with 0 and delivers one version", dict(collections.Counter(content.decode())))
        else:
            require(not IS_CONTROL, f"{command[0]} works")

    check_tool(["smbclient", "-s", "/dev/null", "//127.0.0.1/files", "-p", str(port), "-U", f"{server.user}%{server.password}", "-Tc", f"{output_directory}/backup.tar", "project"],
               lambda: tarfile.open(f"{output_directory}/backup.tar").extractfile("./project/plan.dwg").read())
    if shutil.which("rclone"):
        password = subprocess.check_output(["rclone", "obscure", "--", server.password], text=True).strip()
        source = f":smb,host=127.0.0.1,port={port},user={server.user},pass={password}:files/project"
        # By default, rclone copies in this way from 256 MiB.
        check_tool(["rclone", "--config", "/dev/null", "copy", "--multi-thread-cutoff", "10k", source, output_directory], lambda: open(f"{output_directory}/plan.dwg", "rb").read())


run_scenario(run, "--sites", "2")
