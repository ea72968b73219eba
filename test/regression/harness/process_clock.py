#!/usr/bin/python3
"""Offsets the wall clock that one child process reads. The machine's clock and the program's file stay unchanged.

Go reads the time through the vDSO, so LD_PRELOAD has no effect. This module replaces clock_gettime in the process's
private copy of the vDSO. It needs x86-64, and the right to trace a child.

As a program: process_clock.py OFFSET_SECONDS PROGRAM [ARGUMENT...]
"""
import ctypes
import os
import struct
import sys

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXEC, WAIT_ALL = 17, 0x4206, 0x10, 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def get_vdso_address(pid):
    with open(f"/proc/{pid}/maps") as maps:
        return next(int(line.split("-")[0], 16) for line in maps if line.rstrip().endswith("[vdso]"))


def set_clock_offset(pid, offset_seconds, monotonic_offset_seconds=0):
    """Sets the offset of CLOCK_REALTIME. The first call for pid requires the process to be stopped at its start.

    monotonic_offset_seconds advances the other clocks, which expires timers. It must never decrease.
    """
    function = ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"]
    address = get_vdso_address(pid) + ctypes.cast(function, ctypes.c_void_p).value - get_vdso_address("self")
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz monotonic; add qword [rsi], offset_seconds; ret
    code = bytes.fromhex("b8e4000000 0f05 85ff 7508 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    # monotonic: add qword [rsi], monotonic_offset_seconds; ret
    code += bytes.fromhex("488106") + struct.pack("<i", monotonic_offset_seconds) + b"\xc3"
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(address)
        if (first := memory.read(5))[0] == 0xE9:  # The symbol is a jump to the implementation.
            address += 5 + struct.unpack("<i", first[1:])[0]
        memory.seek(address)
        memory.write(code)


def execute_with_offset(offset_seconds, command):
    """Replaces this process by command. A child traces it until the exec, and sets the offset."""
    pid, (reader, writer) = os.getpid(), os.pipe()
    if os.fork() == 0:
        try:
            if libc.ptrace(PTRACE_SEIZE, pid, None, ctypes.c_void_p(PTRACE_O_TRACEEXEC)):
                raise OSError(ctypes.get_errno(), "PTRACE_SEIZE failed")
            os.write(writer, b"1")
            os.waitpid(pid, WAIT_ALL)
            set_clock_offset(pid, offset_seconds)
            libc.ptrace(PTRACE_DETACH, pid, None, None)
        except OSError as error:
            print(f"cannot set the clock offset of process {pid}: {error}", file=sys.stderr, flush=True)
            os.kill(pid, 9)
        os._exit(0)
    os.read(reader, 1)
    os.execv(command[0], command)


if __name__ == "__main__":
    execute_with_offset(int(sys.argv[1]), sys.argv[2:])
