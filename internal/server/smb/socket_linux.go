package smb

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// blockingTimeout is how long a thread waits for input before the runtime's poller takes over. The
// kernel rounds it up to its tick.
const blockingTimeout = 4 * time.Millisecond

// blockingSocket is a TCP socket in blocking mode, which the runtime's poller watches only on demand. A
// request of an active client then costs two system calls and one wake-up, where the poller wakes up to
// three threads (journal/smb-request-execution.md). An idle or stalled client holds no thread.
type blockingSocket struct {
	// file keeps the descriptor from being reused while a call runs.
	file *os.File
	raw  syscall.RawConn
	// A blocked thread keeps its P, so the limit leaves some to the rest of the gateway.
	blockedThreadCount    *atomic.Int32
	maxBlockedThreadCount int32
	writeTimeout          time.Duration
	input, output         direction
}

// direction is the state of a socket's reads or of its writes.
type direction struct {
	// epoll holds the socket, disarmed except during a wait. The runtime's poller watches it in place
	// of the socket, because it accepts only non-blocking descriptors and never disarms them.
	epoll *os.File
	event unix.EpollEvent
	// call is d.receive or d.send, bound once so that it allocates nothing. Its parameters and results follow.
	call   func(descriptor uintptr)
	buffer []byte
	flags  int
	size   int
	err    error
}

// newSocket takes over accepted. blockedThreadCount is shared by the sockets of a server.
func newSocket(accepted net.Conn, blockedThreadCount *atomic.Int32) socket {
	tcp, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return polledSocket{accepted}
	}
	s := &blockingSocket{blockedThreadCount: blockedThreadCount, maxBlockedThreadCount: int32(runtime.GOMAXPROCS(0) * 3 / 4), writeTimeout: writeTimeout}
	s.input = direction{event: unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}, call: s.input.receive}
	s.output = direction{event: unix.EpollEvent{Events: unix.EPOLLOUT | unix.EPOLLONESHOT}, call: s.output.send}
	raw, err := tcp.SyscallConn()
	if err == nil {
		err = controlDescriptor(raw, s.duplicateDescriptor)
	}
	if err != nil { // Such as running out of descriptors.
		s.Close()
		return polledSocket{accepted}
	}
	tcp.Close()
	return s
}

// limitUnsentBytes keeps a client that does not read from filling the whole send buffer in the kernel.
// It does not limit the bytes in flight. A failure leaves the kernel's own limit.
func limitUnsentBytes(accepted net.Conn) {
	setTCPOption(accepted, unix.TCP_NOTSENT_LOWAT, maxTransferSize)
}

// setAcknowledgementTimeout bounds the retransmissions to an unreachable client. They suspend the keep-alive, so a lease
// break would otherwise keep that client's handles open for about 15 minutes.
func setAcknowledgementTimeout(accepted net.Conn) {
	setTCPOption(accepted, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
}

func setTCPOption(accepted net.Conn, option, value int) {
	tcp, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = controlDescriptor(raw, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value)
		})
	}
}

func controlDescriptor(raw syscall.RawConn, action func(descriptor int) error) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) { err = action(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// duplicateDescriptor opens the files of s. After an error original is still non-blocking.
func (s *blockingSocket) duplicateDescriptor(original int) error {
	descriptor, err := unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	timeout := unix.NsecToTimeval(int64(blockingTimeout))
	err = errors.Join(s.input.openEpoll(descriptor), s.output.openEpoll(descriptor), unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout))
	if err == nil {
		err = unix.SetNonblock(descriptor, false)
	}
	s.file = os.NewFile(uintptr(descriptor), "SMB connection")
	s.raw, _ = s.file.SyscallConn() // It fails only for a nil file.
	return err
}

func (d *direction) openEpoll(descriptor int) error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(epoll, true), unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	d.epoll = os.NewFile(uintptr(epoll), "epoll")
	return errors.Join(err, d.epoll.SetReadDeadline(time.Time{})) // That fails unless the poller has accepted it.
}

func (s *blockingSocket) Read(buffer []byte) (int, error) {
	for {
		flags := 0
		if s.blockedThreadCount.Add(1) > s.maxBlockedThreadCount {
			flags = unix.MSG_DONTWAIT
		}
		size, err := s.input.transfer(s.raw, buffer, flags)
		s.blockedThreadCount.Add(-1)
		switch {
		case size == 0 && err == nil:
			return 0, io.EOF
		case !isRetryable(err):
			return size, err
		}
		if err := s.input.waitInPoller(s.raw); err != nil {
			return 0, err
		}
	}
}

func (s *blockingSocket) Write(data []byte) (writtenSize int, err error) {
	for hasDeadline := false; ; hasDeadline = true {
		size, err := s.output.transfer(s.raw, data[writtenSize:], unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if writtenSize += size; writtenSize == len(data) || err != nil && !isRetryable(err) {
			return writtenSize, err
		}
		if !hasDeadline {
			_ = s.output.epoll.SetReadDeadline(time.Now().Add(s.writeTimeout)) // If it fails, so does the wait.
		}
		if err := s.output.waitInPoller(s.raw); err != nil {
			return writtenSize, err
		}
	}
}

// Close ends a blocked Read within blockingTimeout.
func (s *blockingSocket) Close() error {
	return errors.Join(s.input.epoll.Close(), s.output.epoll.Close(), s.file.Close())
}

func (s *blockingSocket) duplicate() (net.Conn, error) { return net.FileConn(s.file) }

func isRetryable(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

func (d *direction) transfer(socket syscall.RawConn, buffer []byte, flags int) (int, error) {
	d.buffer, d.flags = buffer, flags
	err := socket.Control(d.call)
	d.buffer = nil
	if err != nil {
		return 0, err
	}
	return max(d.size, 0), d.err
}

func (d *direction) receive(descriptor uintptr) {
	d.size, _, d.err = unix.Recvfrom(int(descriptor), d.buffer, d.flags)
}

func (d *direction) send(descriptor uintptr) {
	d.size, d.err = unix.SendmsgN(int(descriptor), d.buffer, nil, nil, d.flags)
}

// waitInPoller waits without a thread until the socket is ready.
func (d *direction) waitInPoller(socket syscall.RawConn) (err error) {
	poller, _ := d.epoll.SyscallConn() // It fails only for a nil file.
	isArmed := false
	waitErr := poller.Read(func(epoll uintptr) (isDone bool) {
		if !isArmed {
			isArmed = true
			err = controlDescriptor(socket, func(descriptor int) error { return unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, descriptor, &d.event) })
		}
		// Arming reports no hang-up that is queued already, so the first call looks for events too.
		var events [1]unix.EpollEvent
		eventCount, _ := unix.EpollWait(int(epoll), events[:], 0) // Taking the event disarms the socket.
		return eventCount != 0 || err != nil
	})
	return errors.Join(waitErr, err)
}
