package linger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A message is a connection's ID. With a descriptor it means "hold", and without one "release".
	messageSize = 8
	// sendTimeout ends a holder process that does not read its messages.
	sendTimeout = 10 * time.Second
	// The limits of CloseConnection in the holder process. A service manager may wait for it before a restart.
	holderIdleTimeout = 2 * time.Second
	holderTimeout     = 10 * time.Second
)

// Holder is a child process that has a second descriptor of each connection, and closes it without a reset when this
// process releases it or ends. It is safe for concurrent use.
//
// Invariant: the child gets every release or is killed, so that it never keeps a closed connection open.
type Holder struct {
	channel  *net.UnixConn
	process  *os.Process
	logger   *slog.Logger
	lastID   atomic.Uint64
	killOnce sync.Once
}

// StartHolder starts command, which must call ServeHolder with its standard input.
func StartHolder(command *exec.Cmd, logger *slog.Logger) (*Holder, error) {
	own, other, err := openSocketPair()
	if err != nil {
		return nil, fmt.Errorf("open the channel to the socket holder: %w", err)
	}
	defer other.Close()
	channel, err := convertToChannel(own)
	if err != nil {
		return nil, err
	}
	command.Stdin = other
	if err := command.Start(); err != nil {
		channel.Close()
		return nil, fmt.Errorf("start the socket holder: %w", err)
	}
	go func() { _ = command.Wait() }() // The next message reports an early exit.
	return &Holder{channel: channel, process: command.Process, logger: logger}, nil
}

func openSocketPair() (first, second *os.File, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(descriptors[0])
	syscall.CloseOnExec(descriptors[1])
	return os.NewFile(uintptr(descriptors[0]), "socket pair"), os.NewFile(uintptr(descriptors[1]), "socket pair"), nil
}

// convertToChannel closes file.
func convertToChannel(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	if channel, isUnix := connection.(*net.UnixConn); isUnix {
		return channel, nil
	}
	return nil, errors.Join(fmt.Errorf("%s is not a Unix domain socket", file.Name()), err)
}

// HoldSocket keeps connection open, even after its Close, until release is called.
func (h *Holder) HoldSocket(connection net.Conn) (release func()) {
	id := h.lastID.Add(1)
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			// Control fails only for a closed connection, and the child ignores the release of an unknown ID.
			_ = raw.Control(func(descriptor uintptr) { h.sendMessage(id, syscall.UnixRights(int(descriptor))) })
		}
	}
	return func() { h.sendMessage(id, nil) }
}

func (h *Holder) sendMessage(id uint64, rights []byte) {
	_ = h.channel.SetWriteDeadline(time.Now().Add(sendTimeout)) // If it fails, so does the write.
	if _, _, err := h.channel.WriteMsgUnix(binary.LittleEndian.AppendUint64(nil, id), rights, nil); err != nil {
		h.killOnce.Do(func() {
			h.logger.Warn("the socket holder has failed, so a crash of this process will reset its SMB connections", "error", err)
			_ = h.process.Kill() // It may have exited.
			h.channel.Close()
		})
	}
}

// ServeHolder is the child process of a Holder. It returns once the parent has ended and its connections are closed.
func ServeHolder(input *os.File) error {
	channel, err := convertToChannel(input)
	if err != nil {
		return err
	}
	defer channel.Close()
	var closing sync.WaitGroup
	defer closing.Wait()
	// Held descriptors are plain integers, because package net would change the blocking mode that they share with the parent.
	held := map[uint64]int{}
	for {
		id, descriptor, err := receiveMessage(channel)
		if err != nil {
			break
		}
		if released, isHeld := held[id]; isHeld {
			delete(held, id)
			closing.Go(func() { closeDescriptor(released) })
		} else if descriptor >= 0 {
			held[id] = descriptor
		}
	}
	for _, descriptor := range held {
		closing.Go(func() { closeDescriptor(descriptor) })
	}
	return nil
}

// receiveMessage returns a descriptor of -1 if the message has none.
func receiveMessage(channel *net.UnixConn) (id uint64, descriptor int, err error) {
	message, control := make([]byte, messageSize), make([]byte, syscall.CmsgSpace(4))
	size, controlSize, _, _, err := channel.ReadMsgUnix(message, control)
	if err != nil || size != messageSize {
		return 0, -1, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	descriptor = -1
	if controls, _ := syscall.ParseSocketControlMessage(control[:controlSize]); len(controls) == 1 {
		if descriptors, _ := syscall.ParseUnixRights(&controls[0]); len(descriptors) == 1 {
			descriptor = descriptors[0]
		}
	}
	return binary.LittleEndian.Uint64(message), descriptor, nil
}

func closeDescriptor(descriptor int) {
	file := os.NewFile(uintptr(descriptor), "SMB connection")
	connection, err := net.FileConn(file)
	if file.Close(); err == nil {
		CloseConnection(connection, holderIdleTimeout, holderTimeout)
	}
}
