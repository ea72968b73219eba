//go:build !linux

package link

import (
	"sync"
	"time"
)

// preciseTimer is a runtime timer on systems without timerfd.
type preciseTimer struct {
	timer  *time.Timer
	closed chan struct{}
	close  func()
}

func newPreciseTimer() (*preciseTimer, error) {
	closed := make(chan struct{})
	return &preciseTimer{timer: time.NewTimer(0), closed: closed, close: sync.OnceFunc(func() { close(closed) })}, nil
}

func (t *preciseTimer) reset(delay time.Duration) { t.timer.Reset(delay) }

func (t *preciseTimer) wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}
