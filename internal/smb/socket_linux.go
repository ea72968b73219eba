//go:build amd64 || arm64

package smb

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// blockingTimeout is how long a thread waits for a socket before the runtime's poller takes over.
	blockingTimeout = 250 * time.Millisecond
	// maxBlockedThreadCount bounds the threads that wait for sockets at once.
	maxBlockedThreadCount = 512
)

// blockingSocket is a TCP socket in blocking mode that the runtime's poller does not watch. A request of
// an active client costs one recvfrom, one sendto and one wake-up, where the poller wakes up to three
// threads (journal/smb-request-execution.md). An idle client holds no thread.
type blockingSocket struct {
	// file keeps the descriptor from being reused while a call runs.
	file    *os.File
	raw     syscall.RawConn
	threads *socketThreads
	// maxProcessorCount is how many waiting threads may keep their P, and with it a warm allocator.
	// The other Ps stay free for the rest of the gateway.
	maxProcessorCount int32
	input, output     socketCall
}

// socketCall holds the parameters and results of one direction's system calls.
type socketCall struct {
	// run is c.callKernel, bound once so that a call allocates nothing.
	run            func(descriptor uintptr)
	number         uintptr // Of the system call.
	event          uint32
	buffer         []byte
	flags          uintptr
	keepsProcessor bool
	size           uintptr
	errno          syscall.Errno
}

// newSocket takes over accepted.
func newSocket(accepted net.Conn, threads *socketThreads) socket {
	file, err := takeBlockingFile(accepted)
	if err != nil {
		return polledSocket{accepted}
	}
	s := &blockingSocket{file: file, threads: threads, maxProcessorCount: int32(runtime.GOMAXPROCS(0) * 3 / 4)}
	s.raw, _ = file.SyscallConn() // It fails only for a nil file.
	s.input = socketCall{run: s.input.callKernel, number: unix.SYS_RECVFROM, event: unix.EPOLLIN}
	s.output = socketCall{run: s.output.callKernel, number: unix.SYS_SENDTO, event: unix.EPOLLOUT}
	return s
}

// takeBlockingFile replaces accepted by a duplicate in blocking mode. After an error accepted is still usable.
func takeBlockingFile(accepted net.Conn) (*os.File, error) {
	tcp, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return nil, errors.ErrUnsupported
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	if controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return nil, errors.Join(controlErr, err)
	}
	timeout := unix.NsecToTimeval(int64(blockingTimeout))
	err = errors.Join(
		unix.SetsockoptTimeval(duplicate, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
		unix.SetsockoptTimeval(duplicate, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout))
	if err == nil {
		err = unix.SetNonblock(duplicate, false)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(duplicate))
	}
	tcp.Close()
	return os.NewFile(uintptr(duplicate), "SMB connection"), nil
}

func (s *blockingSocket) Read(buffer []byte) (int, error) {
	size, err := s.transfer(&s.input, buffer, time.Time{})
	// Blocking calls never pass through the scheduler, so sysmon would take this goroutine for a busy loop
	// and preempt it every 10 ms. Unlike runtime.Gosched, goyield wakes no thread.
	goyield()
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s *blockingSocket) Write(data []byte) (writtenSize int, err error) {
	for deadline := time.Now().Add(writeTimeout); writtenSize < len(data); {
		size, err := s.transfer(&s.output, data[writtenSize:], deadline)
		if writtenSize += size; err == nil && writtenSize < len(data) && time.Now().After(deadline) {
			err = os.ErrDeadlineExceeded
		}
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (s *blockingSocket) Close() error {
	_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) }) // Wakes the waiters.
	return s.file.Close()
}

// transfer moves at least one byte of buffer, unless the input has ended. A zero deadline means none.
func (s *blockingSocket) transfer(call *socketCall, buffer []byte, deadline time.Time) (int, error) {
	for {
		err := s.runCall(call, buffer)
		switch {
		case err != nil, call.errno == unix.EINTR:
		case call.errno == 0:
			return int(call.size), nil
		case call.errno == unix.EAGAIN:
			err = s.waitInPoller(call.event, deadline)
		default:
			err = call.errno
		}
		if err != nil {
			return 0, err
		}
	}
}

func (s *blockingSocket) runCall(call *socketCall, buffer []byte) error {
	call.buffer, call.flags, call.keepsProcessor = buffer, unix.MSG_NOSIGNAL, true
	defer s.threads.blockedCount.Add(-1)
	if s.threads.blockedCount.Add(1) > maxBlockedThreadCount {
		call.flags |= unix.MSG_DONTWAIT
	} else if call == &s.input {
		if call.keepsProcessor = s.threads.processorCount.Add(1) <= s.maxProcessorCount; call.keepsProcessor {
			defer s.threads.processorCount.Add(-1)
		} else {
			s.threads.processorCount.Add(-1)
		}
	}
	err := s.raw.Control(call.run)
	call.buffer = nil
	return err
}

// waitInPoller waits for event without a thread. The runtime's poller accepts only non-blocking
// descriptors, so it watches an epoll instance that holds the socket. The wait may end early.
func (s *blockingSocket) waitInPoller(event uint32, deadline time.Time) (err error) {
	if !deadline.IsZero() && time.Now().After(deadline) {
		return os.ErrDeadlineExceeded
	}
	controlErr := s.raw.Control(func(descriptor uintptr) {
		if err = waitInEpoll(int(descriptor), event, deadline); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			err = nil
			time.Sleep(acceptRetryDelay) // Running out of descriptors must not end established connections.
		}
	})
	return errors.Join(controlErr, err)
}

func waitInEpoll(descriptor int, event uint32, deadline time.Time) error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: event}))
	file := os.NewFile(uintptr(epoll), "epoll")
	defer file.Close()
	raw, rawErr := file.SyscallConn()
	if err = errors.Join(err, rawErr, file.SetReadDeadline(deadline)); err != nil {
		return err
	}
	return raw.Read(func(uintptr) (isReady bool) {
		eventCount, _ := unix.EpollWait(epoll, make([]unix.EpollEvent, 1), 0)
		return eventCount != 0
	})
}

func (c *socketCall) callKernel(descriptor uintptr) {
	// The address stays valid, because c.buffer refers to it from the heap.
	address, size := uintptr(unsafe.Pointer(unsafe.SliceData(c.buffer))), uintptr(len(c.buffer))
	if c.keepsProcessor {
		c.size, _, c.errno = syscall.Syscall6(c.number, descriptor, address, size, c.flags, 0, 0)
	} else {
		c.size, c.errno = callWithoutProcessor(c.number, descriptor, address, size, c.flags)
	}
}

// callWithoutProcessor releases the thread's P for the length of a system call. With syscall.Syscall,
// waiting clients would hold every P until sysmon takes them back.
//
//go:nosplit
//go:norace
func callWithoutProcessor(number, descriptor, address, size, flags uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(number, descriptor, address, size, flags, 0, 0)
	exitsyscall()
	return result, errno
}

// The runtime keeps these linkable and their signatures fixed (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:linkname goyield runtime.goyield
func goyield()
