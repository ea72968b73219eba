package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"sitefs/internal/platform"
	"sitefs/testbed/store"
)

// WholeStore is the name of all store nodes together.
const WholeStore = "store"

// These actions degrade a part of the cluster without stopping it.
const (
	// SlowStore, ThrottleStore and RestoreStore apply to WholeStore.
	SlowStore     Action = "slow-store"
	ThrottleStore Action = "throttle-store"
	RestoreStore  Action = "restore-store"
	// SlowDisk delays each sync of a node's running process. It needs strace.
	SlowDisk    Action = "slow-disk"
	RestoreDisk Action = "restore-disk"
	// FlapLink partitions and heals a node in turn, until Heal.
	FlapLink Action = "flap-link"
)

const (
	slowSyncDelay                    = 200 * time.Millisecond
	flapDownDuration, flapUpDuration = 2 * time.Second, time.Second
)

var storeFaults = map[Action]store.Faults{
	SlowStore:     {LatencyMilliseconds: 2000},
	ThrottleStore: {UnavailableRate: 0.8},
	RestoreStore:  {},
}

// ongoingFault is a fault that a task or process maintains. The zero value is inactive.
type ongoingFault struct {
	mu   sync.Mutex
	stop func()
}

// replace ends the fault if it is active, and then calls start unless that is nil.
func (f *ongoingFault) replace(start func() (stop func(), err error)) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stop != nil {
		f.stop()
	}
	if f.stop = nil; start != nil {
		f.stop, err = start()
	}
	return err
}

func (f *ongoingFault) end() { _ = f.replace(nil) } // Only start can fail.

// startFlapping returns a function that ends the flapping with the link in either state.
func (c *Cluster) startFlapping(n *node) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		durations := map[bool]time.Duration{true: flapDownDuration, false: flapUpDuration}
		for isDown := true; ctx.Err() == nil; isDown = !isDown {
			c.setPartitioned(n, isDown)
			_ = platform.Sleep(ctx, platform.System{}, durations[isDown]) // The loop's condition sees the error.
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// startSyncDelay returns once strace has attached to the node's process.
func (n *node) startSyncDelay(ctx context.Context) (stop func(), err error) {
	process := n.process.Load()
	if process == nil {
		return nil, fmt.Errorf("%s is not running", n.name)
	}
	const calls = "fsync,fdatasync"
	command := exec.Command("strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(process.ID()),
		"-e", "trace="+calls, "-e", fmt.Sprintf("inject=%s:delay_exit=%d", calls, slowSyncDelay.Microseconds()))
	tracer, err := StartProcess(command, n.getPath("strace.log"))
	if err != nil {
		return nil, fmt.Errorf("%s needs strace: %w", SlowDisk, err)
	}
	return tracer.Stop, tracer.WaitUntilReady(ctx, startTimeout, func(context.Context) error {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.ID()))
		if strings.Contains(string(status), "TracerPid:\t0\n") {
			return errors.New("strace has not attached")
		}
		return err
	})
}
