// Package clustertest starts clusters of real processes from Go tests.
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

// RunMain is the body of a TestMain. It builds sitefs and sitefs-testbed into a
// temporary directory, stores that path in binaryDirectory, and runs the tests.
func RunMain(m *testing.M, binaryDirectory *string) (exitCode int) {
	directory, err := os.MkdirTemp("", "sitefs-binaries-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	if output, err := exec.Command("go", "build", "-o", directory, "sitefs/cmd/sitefs", "sitefs/cmd/sitefs-testbed").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build the binaries: %v\n%s", err, output)
		return 1
	}
	*binaryDirectory = directory
	return m.Run()
}

// trackSources opens the product's source directories. The test binary does not
// import that code, and go test reuses a cached result unless a file that the test opened has changed.
func trackSources(t testing.TB) {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", "sitefs/cmd/sitefs", "sitefs/cmd/sitefs-testbed").Output()
	if err != nil {
		t.Fatalf("list the source directories: %v", err)
	}
	for directory := range strings.Lines(string(output)) {
		_, _ = os.ReadDir(strings.TrimSpace(directory))
	}
}

// Cluster is a cluster that ends with its test.
type Cluster struct {
	*cluster.Cluster
	t testing.TB
}

// Launch starts a cluster, by default in a temporary directory. If the test fails, it logs the end of each node's log.
func Launch(t testing.TB, options cluster.Options) *Cluster {
	t.Helper()
	trackSources(t)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	running, err := cluster.Launch(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := running.CheckForCrashes(); err != nil {
			t.Error(err)
		}
		running.Stop()
		if t.Failed() {
			logPaths, _ := filepath.Glob(filepath.Join(options.Directory, "*", "log"))
			for _, logPath := range logPaths {
				t.Log(cluster.ReadLogTail(logPath))
			}
		}
	})
	return &Cluster{running, t}
}

// NewClient returns a new workstation at the site with index siteIndex.
func (c *Cluster) NewClient(siteIndex int) *smbclient.Client {
	client := c.Description().NewClient(siteIndex)
	c.t.Cleanup(client.Close)
	return client
}

// Apply applies action to each named node and fails the test on an error.
func (c *Cluster) Apply(action cluster.Action, names ...string) {
	c.t.Helper()
	for _, name := range names {
		if err := c.ApplyFault(c.t.Context(), action, name); err != nil {
			c.t.Fatalf("%s %s: %v", action, name, err)
		}
	}
}
