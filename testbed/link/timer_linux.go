package link

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd. Go's own timers fire up to 1 ms late on Linux,
// which would add as much as 20% to a 10 ms round trip.
type preciseTimer struct {
	file       *os.File
	descriptor syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	timer := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	timer.descriptor, err = timer.file.SyscallConn()
	return timer, err
}

// reset arms the timer. delay must be positive. It has no effect after close.
func (t *preciseTimer) reset(delay time.Duration) {
	_ = t.descriptor.Control(func(descriptor uintptr) {
		_ = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
	})
}

// wait blocks until the timer fires, and returns false once it is closed.
func (t *preciseTimer) wait() bool {
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err == nil
}

func (t *preciseTimer) close() { t.file.Close() }
