package e2e

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

func newTestbedCommand(arguments ...string) *exec.Cmd {
	return exec.Command(filepath.Join(binaryDirectory, "sitefs-testbed"), arguments...)
}

func runTestbed(t *testing.T, arguments ...string) []byte {
	t.Helper()
	var diagnostics strings.Builder
	command := newTestbedCommand(arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("sitefs-testbed %v: %v\n%s%s", arguments, err, output, &diagnostics)
	}
	return output
}

// startUp runs the up command until it has written cluster.json.
func startUp(t *testing.T, directory string, arguments ...string) (process *cluster.Process, description cluster.Description) {
	t.Helper()
	process, err := cluster.StartProcess(newTestbedCommand(append([]string{"up", "--dir", directory}, arguments...)...), filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(process.Stop)
	err = process.WaitUntilReady(t.Context(), time.Minute, func(context.Context) (err error) {
		description, err = cluster.ReadDescription(filepath.Join(directory, cluster.DescriptionFileName))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return process, description
}

func waitUntilClosed(t *testing.T, address string) {
	t.Helper()
	err := workload.WaitUntil(t.Context(), time.Minute, func() error {
		if connection, err := net.Dial("tcp", address); err == nil {
			connection.Close()
			return os.ErrExist
		}
		return nil
	})
	if err != nil {
		t.Fatalf("%s still accepts connections", address)
	}
}

func TestUpLoadFaultAndResume(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	process, description := startUp(t, directory, "--sites", "2", "--no-delay")
	if output, err := newTestbedCommand("up", "--dir", directory).CombinedOutput(); err == nil || !strings.Contains(string(output), "another testbed") {
		t.Errorf("a second up returned %v and %q, expected a refusal", err, output)
	}
	if output, err := newTestbedCommand("fault", "--dir", directory, "kill", "site09").CombinedOutput(); err == nil || !strings.Contains(string(output), "site02") {
		t.Errorf("a fault of an unknown node returned %v and %q, expected the list of nodes", err, output)
	}
	runTestbed(t, "fault", "--dir", directory, "kill", "store1")
	runTestbed(t, "fault", "--dir", directory, "kill", "sequencer1")
	var report workload.Report
	output := runTestbed(t, "load", "--cluster", filepath.Join(directory, "cluster.json"), "--json", "--duration", "1s", "--rate", "40", "--reads-per-save", "5", "--projects", "2")
	if err := json.Unmarshal(output, &report); err != nil || report.SaveCount == 0 || report.Latencies[workload.MetricSaveToOpen].Count != report.SaveCount {
		t.Errorf("load printed %s (%v), expected one probe per save", output, err)
	}
	runTestbed(t, "fault", "--dir", directory, "empty-disk", "store1")

	content := workload.NewVersion(1000).GenerateContent()
	client := description.NewClient(0)
	defer client.Close()
	if err := workload.Write(t.Context(), client, "plan.dwg", workload.StyleRename, content); err != nil {
		t.Fatal(err)
	}
	process.SendSignal(syscall.SIGINT)
	if err := process.Wait(); err != nil {
		t.Fatal(err)
	}
	waitUntilClosed(t, description.Sites[0].SMBAddress)

	process, description = startUp(t, directory, "--no-delay")
	client = description.NewClient(1)
	defer client.Close()
	if err := workload.WaitForContent(t.Context(), client, "plan.dwg", content, workload.VisibilityTimeout); err != nil || len(description.Sites) != 2 {
		t.Fatalf("the resumed cluster has %d sites and returned %v, expected 2 and the saved file", len(description.Sites), err)
	}
	if runtime.GOOS == "linux" { // Children die with their parent.
		process.Kill()
		waitUntilClosed(t, description.Sites[0].SMBAddress)
		waitUntilClosed(t, description.StoreAddresses[0])
	}
}

func TestDemoShowsBothCopies(t *testing.T) {
	t.Parallel()
	if output := string(runTestbed(t, "demo", "--exit")); strings.Count(output, "plan (conflict site03).txt") != 3 || !strings.Contains(output, "smbclient //") {
		t.Errorf("demo printed:\n%s\nexpected the conflict copy at three sites and how to connect", output)
	}
}
