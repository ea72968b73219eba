package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// disableInstanceMetadata stops AWS SDKs from contacting the instance metadata service.
const disableInstanceMetadata = "AWS_EC2_METADATA_DISABLED=true"

// Process is a child process in its own process group. On Linux it dies with its parent.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// StartProcess starts command and appends its output to logPath.
func StartProcess(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	command.Env = append(command.Environ(), disableInstanceMetadata)
	process := &Process{command: command, logPath: logPath, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The parent-death signal is sent when the starting thread exits, so keep that thread.
		runtime.LockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait()
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// ID returns the process ID.
func (p *Process) ID() int { return p.command.Process.Pid }

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// SendSignal signals the process group, unless the process has ended.
func (p *Process) SendSignal(signal syscall.Signal) {
	if !p.HasExited() {
		_ = syscall.Kill(-p.ID(), signal)
	}
}

// Wait waits for the process to end and returns an error unless its exit status is 0.
func (p *Process) Wait() error {
	if <-p.exited; !p.command.ProcessState.Success() {
		return p.describeExit()
	}
	return nil
}

// Kill sends SIGKILL and waits for the process to end.
func (p *Process) Kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, then SIGKILL if the process still runs after 5 seconds.
func (p *Process) Stop() {
	p.SendSignal(syscall.SIGTERM)
	p.SendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(5 * time.Second):
		p.Kill()
	}
}

// WaitUntilReady calls probe until it succeeds, the process ends or timeout expires.
func (p *Process) WaitUntilReady(ctx context.Context, timeout time.Duration, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := probe(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-p.exited:
			return p.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("no answer (%w): %w\n%s", ctx.Err(), err, ReadLogTail(p.logPath))
		case <-time.After(25 * time.Millisecond):
		}
	}
}

func (p *Process) describeExit() error {
	return fmt.Errorf("process ended with %s\n%s", p.command.ProcessState, ReadLogTail(p.logPath))
}

// ReadLogTail returns the last lines of a log file, with a heading.
func ReadLogTail(logPath string) string {
	const maxLineCount = 15
	data, _ := os.ReadFile(logPath)
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return fmt.Sprintf("end of %s:\n%s", logPath, strings.Join(lines[max(0, len(lines)-maxLineCount):], "\n"))
}
