"""Runs a shell script in QEMU with the Linux kernel client. Site 1 is mounted at /first and site 2 at /second.

In the script, `call_host NAME ARGUMENTS` calls a Python function of the scenario and prints its result.

Needs qemu-system-x86, busybox-static, kmod, cpio, git, sqlite3, and Debian's linux-image-amd64: installed, or unpacked at $KERNEL_ROOT.
"""
import glob, re
from client_harness import *

KERNEL_ROOT = os.environ.get("KERNEL_ROOT", "/")
MODULES = ["virtio_pci", "virtio_net", "sha512_generic", "cmac", "ecb", "ctr", "ccm", "ghash_generic", "gcm", "nls_utf8", "cifs"]
PROGRAMS = ["git", "sqlite3", "tar", "cp", "rm", "diff", "bash", "cat", "dd", "cmp", "stat"]
INIT = """#!/bin/busybox sh
/bin/busybox mkdir -p /proc /dev /tmp /first /second
/bin/busybox --install -s /bin
export PATH=/usr/bin:/bin HOME=/tmp
mount -t proc proc /proc; mount -t devtmpfs dev /dev
for module in /modules/*; do insmod $module 2>/dev/null; done
ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up
mount -t cifs //10.0.2.100/files /first -o ip=10.0.2.100,OPTIONS && mount -t cifs //10.0.2.101/files /second -o ip=10.0.2.101,OPTIONS &&
  echo && bash /script && echo GUEST FINISHED
cd /; umount /first /second; poweroff -f
"""
PRELUDE = """call_host() { local descriptor; exec {descriptor}<>/dev/tcp/10.0.2.102/445; echo "$*" >&$descriptor; head -n 1 <&$descriptor; exec {descriptor}>&-; }
check_equal() { if [ "$1" = "$2" ]; then echo "ok:   $3"; else echo "FAIL: $3; expected [$2]; got [$1]"; fi; }
git config --global user.name test; git config --global user.email test@example.test; git config --global safe.directory '*'
"""


def run_guest(server, script, mount_options="", timeout=240, host_functions=(), extra_programs=(), throttle_path=None):
    """With throttle_path, connections go through tcp_relay.py. Otherwise a FIN from the server becomes a reset."""
    root, kernel = tempfile.mkdtemp(dir=server.directory), max(glob.glob(f"{KERNEL_ROOT}/boot/vmlinuz-*"))

    def copy_file(source, destination):
        os.makedirs(os.path.dirname(root + destination), exist_ok=True)
        shutil.copy(source, root + destination)

    copy_file("/bin/busybox", "/bin/busybox")
    for program in [*PROGRAMS, *extra_programs]:
        copy_file(shutil.which(program), f"/usr/bin/{os.path.basename(program)}")
        for library in re.findall(r"/\S+", subprocess.check_output(["ldd", shutil.which(program)], text=True)):
            copy_file(library, library)
    dependencies = subprocess.check_output(["modprobe", "-d", KERNEL_ROOT, "-S", kernel.split("vmlinuz-")[1], "--show-depends", "--all", *MODULES], text=True)
    for index, module in enumerate(dict.fromkeys(re.findall(r"/\S+\.ko\S*", dependencies))):
        copy_file(module, f"/modules/{index:03}.ko")
    options = f"vers=3.1.1,iocharset=utf8,nosharesock,user={server.user},pass={server.password}{mount_options}"
    for name, text in {"init": INIT.replace("OPTIONS", options), "script": PRELUDE + script + "\ntrue\n"}.items():
        with open(f"{root}/{name}", "w") as file:
            file.write(text)
        os.chmod(file.name, 0o755)
    subprocess.run(f"find . | cpio --quiet -o -H newc > {root}.cpio", shell=True, cwd=root, check=True)
    listener, functions = socket.create_server(("127.0.0.1", 0)), {function.__name__: function for function in host_functions}
    host_errors = []

    def serve_calls():
        while True:
            with listener.accept()[0] as connection:
                name, *arguments = connection.makefile().readline().split()
                try:
                    result = functions[name](*arguments)
                except Exception as error:
                    host_errors.append(result := error)
                connection.sendall(f"{'' if result is None else result}\n".encode())

    threading.Thread(target=serve_calls, daemon=True).start()
    ports = [*server.ports[:2], listener.getsockname()[1]]
    relay = f"{sys.executable} {os.path.dirname(os.path.abspath(__file__))}/tcp_relay.py PORT {throttle_path}" if throttle_path else "busybox nc 127.0.0.1 PORT"
    forwarding = "".join(f",guestfwd=tcp:10.0.2.{100 + index}:445-cmd:sh -c 'exec {relay.replace(' PORT', f' {port}')} 2>/dev/null'" for index, port in enumerate(ports))
    output = subprocess.run(["qemu-system-x86_64", "-accel", os.environ.get("QEMU_ACCELERATOR", "tcg"), "-cpu", "max", "-m", "768", "-nographic", "-nodefaults",
                             "-no-reboot", "-serial", "stdio", "-kernel", kernel, "-initrd", f"{root}.cpio", "-append", "console=ttyS0 quiet panic=-1",
                             "-device", "virtio-net-pci,netdev=network,romfile=", "-netdev", "user,id=network,restrict=on,ipv6=off" + forwarding],
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace", timeout=timeout).stdout
    print(output[output.rfind("\x1b[2J") + 1:].strip())
    if "GUEST FINISHED" not in output:
        raise RuntimeError("the guest did not finish its script")
    if host_errors or "PRECONDITION FAILED" in output:
        raise RuntimeError(f"a precondition or a host function failed: {host_errors}")
    failures.extend(re.findall(r"^FAIL: .*", output, re.MULTILINE))
