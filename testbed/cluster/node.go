package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"sitefs/testbed/link"
)

// Names inside a node's directory.
const (
	configFileName        = "config.toml"
	logFileName           = "log"
	dataDirectoryName     = "data"
	snapshotDirectoryName = "data.snapshot"
)

const startTimeout = 2 * time.Minute

// node is one store node, sequencer or gateway.
type node struct {
	name, directory string
	logger          *slog.Logger
	arguments       []string
	environment     []string
	probe           func(context.Context) error
	// isRemote means that another host runs the node.
	isRemote     bool
	startTimeout time.Duration
	// address is where other nodes reach this one.
	address string
	// siteLink is set for gateways only.
	siteLink       link.Carrier
	isPartitioned  atomic.Bool
	isTunnelTarget atomic.Bool

	// isSplit cuts a member off from the other member of its pair.
	isSplit atomic.Bool

	slowDisk, flappingLink, slowLink, periodicPause ongoingFault

	// mu serializes the changes of process.
	mu sync.Mutex
	// process is nil after the testbed has ended it.
	process    atomic.Pointer[Process]
	isPaused   atomic.Bool
	isShutDown bool
	crashes    []error
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) hasFault() bool {
	return n.process.Load() == nil && !n.isRemote || n.isPaused.Load() || n.isPartitioned.Load() || n.isSplit.Load()
}

// start starts the process unless it runs, and waits until it answers.
func (n *node) start(ctx context.Context) error {
	if n.isRemote {
		return n.waitForRemoteNode(ctx)
	}
	process, err := n.ensureProcess()
	if err == nil {
		err = process.WaitUntilReady(ctx, n.startTimeout, n.probe)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", n.name, err)
	}
	n.logger.Debug("node answers", "process_id", process.ID())
	return nil
}

func (n *node) ensureProcess() (*Process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recordCrash()
	process := n.process.Load()
	switch {
	case n.isShutDown:
		return nil, errors.New("cluster is stopping")
	case process != nil && n.isPaused.Load():
		return nil, errors.New("node is paused; use resume")
	case process != nil:
		return process, nil
	}
	command := exec.Command(n.arguments[0], n.arguments[1:]...)
	command.Env = append(command.Environ(), n.environment...)
	process, err := StartProcess(command, n.getPath(logFileName))
	if err != nil {
		return nil, err
	}
	n.process.Store(process)
	n.isPaused.Store(false)
	go func() {
		<-process.exited
		n.mu.Lock()
		defer n.mu.Unlock()
		n.recordCrash()
	}()
	return process, nil
}

// recordCrash notes a process that ended by itself. The caller holds mu.
func (n *node) recordCrash() {
	if process := n.process.Load(); process != nil && process.HasExited() {
		n.process.Store(nil)
		n.crashes = append(n.crashes, fmt.Errorf("%s crashed: %w", n.name, process.describeExit()))
		n.logger.Error("node ended unexpectedly", "state", process.command.ProcessState.String(), "log", process.logPath)
	}
}

func (n *node) checkForCrash() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recordCrash()
	return errors.Join(n.crashes...)
}

func (n *node) kill() { n.endProcess((*Process).Kill) }

func (n *node) stop() { n.endProcess((*Process).Stop) }

func (n *node) endProcess(end func(*Process)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recordCrash()
	if process := n.process.Swap(nil); process != nil {
		end(process)
	}
}

func (n *node) shutDown() {
	n.slowDisk.end()
	n.flappingLink.end()
	n.slowLink.end()
	n.periodicPause.end()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isShutDown = true
	if process := n.process.Swap(nil); process != nil {
		process.Stop()
	}
}

func (n *node) setPaused(isPaused bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	process := n.process.Load()
	if process == nil {
		return fmt.Errorf("%s is not running", n.name)
	}
	n.isPaused.Store(isPaused)
	if isPaused {
		process.SendSignal(syscall.SIGSTOP)
	} else {
		process.SendSignal(syscall.SIGCONT)
	}
	return nil
}

// snapshotDisk copies the data directory while the process is paused, which
// gives the state that a crash at that moment would leave.
func (n *node) snapshotDisk(ctx context.Context) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := os.RemoveAll(n.getPath(snapshotDirectoryName)); err != nil {
		return err
	}
	if process := n.process.Load(); process != nil && !n.isPaused.Load() {
		process.SendSignal(syscall.SIGSTOP)
		defer process.SendSignal(syscall.SIGCONT)
		time.Sleep(100 * time.Millisecond) // System calls in progress still complete after SIGSTOP.
	}
	return copyDirectory(ctx, n.getPath(dataDirectoryName), n.getPath(snapshotDirectoryName))
}

// replaceDisks kills the nodes and starts each with an empty data directory or with a copy of its snapshot.
func replaceDisks(ctx context.Context, nodes []*node, useSnapshot bool) error {
	for _, n := range nodes {
		if _, err := os.Stat(n.getPath(snapshotDirectoryName)); useSnapshot && err != nil {
			return fmt.Errorf("%s has no disk snapshot; use %s first: %w", n.name, SnapshotDisk, err)
		}
	}
	for _, n := range nodes {
		n.kill()
	}
	for _, n := range nodes {
		if err := n.replaceDisk(ctx, useSnapshot); err != nil {
			return err
		}
	}
	return startNodes(ctx, nodes)
}

func (n *node) replaceDisk(ctx context.Context, useSnapshot bool) error {
	if err := os.RemoveAll(n.getPath(dataDirectoryName)); err != nil {
		return err
	}
	if useSnapshot {
		return copyDirectory(ctx, n.getPath(snapshotDirectoryName), n.getPath(dataDirectoryName))
	}
	return os.Mkdir(n.getPath(dataDirectoryName), 0o700)
}

// copyDirectory uses cp because os.CopyFS loses permissions and sparseness.
func copyDirectory(ctx context.Context, source, destination string) error {
	if output, err := exec.CommandContext(ctx, "cp", "-a", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, destination, err, output)
	}
	return nil
}
