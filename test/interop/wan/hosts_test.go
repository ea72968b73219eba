//go:build interop && linux

package wan_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/workload"
)

func TestHostsFormOneCluster(t *testing.T) {
	directory := t.TempDir()
	roles := []string{"store", "sequencer", "sequencer", "relay", "sites", "sites", "load"}
	var hosts strings.Builder
	for index, role := range roles {
		fmt.Fprintf(&hosts, "127.0.0.%d %s\r\n", 11+index, role)
	}
	hostsPath, secretPath := filepath.Join(directory, "hosts"), filepath.Join(directory, "secret")
	require.NoError(t, os.WriteFile(hostsPath, []byte(hosts.String()), 0o600))
	require.NoError(t, os.WriteFile(secretPath, []byte("shared\n"), 0o600))
	// A packet link brings the namespace's loopback device up.
	firstLink, err := link.NewPacketLink(link.Config{HasPackets: true})
	require.NoError(t, err)
	defer firstLink.Close()
	testbed := filepath.Join(binaryDirectory, "sitefs-testbed")
	for index := range roles {
		command := exec.Command(testbed, "up", "--dir", filepath.Join(directory, strconv.Itoa(index)), "--profile", "enterprise", "--sites", "3",
			"--hosts", hostsPath, "--host-index", strconv.Itoa(index), "--secret-file", secretPath)
		process, err := cluster.StartProcess(command, filepath.Join(directory, strconv.Itoa(index)+".log"))
		require.NoError(t, err)
		defer process.Stop()
	}
	descriptionPath := filepath.Join(directory, strconv.Itoa(len(roles)-1), cluster.DescriptionFileName)
	var description cluster.Description
	require.NoError(t, workload.WaitUntil(t.Context(), setUpTimeout, func() (err error) {
		description, err = cluster.ReadDescription(descriptionPath)
		return err
	}))
	require.True(t, description.Sites[2].IsJobSite)
	require.NotEqual(t, strings.Split(description.Sites[0].SMBAddress, ":")[0], strings.Split(description.Sites[1].SMBAddress, ":")[0])

	profile, err := cluster.LookupProfile("enterprise")
	require.NoError(t, err)
	options := workload.NewOptions(profile, len(description.Sites))
	options.Duration, options.SessionsPerSite, options.ProjectCount, options.FilesPerProject = 2*time.Second, 2, 3, 2
	report, err := workload.Run(t.Context(), description, options)
	require.NoError(t, err)
	require.NoError(t, report.Err(), "%v", report.ViolationExamples)
	require.Positive(t, report.SaveCount)
	require.Empty(t, report.Usage.Gaps)
	require.Len(t, report.Usage.Links, len(description.Sites))
}
