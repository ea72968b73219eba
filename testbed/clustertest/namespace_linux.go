package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

const namespaceVariable = "SITEFS_TEST_IN_NAMESPACE"

// RunMainInNamespace is RunMain in a new network namespace, in which the tests are root.
func RunMainInNamespace(m *testing.M, binaryDirectory *string) (exitCode int) {
	if os.Getenv(namespaceVariable) != "" {
		return RunMain(m, binaryDirectory)
	}
	command := exec.Command(os.Args[0], os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	runtime.LockOSThread() // The parent-death signal follows the starting thread.
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "run the tests in a network namespace:", err)
		return 1
	}
	return 0
}
