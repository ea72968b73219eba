//go:build interop

package smbclients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
	"sitefs/testbed/clustertest"
)

func TestLinuxKernelClientWithTwoVolumes(t *testing.T) {
	t.Parallel()
	sites := clustertest.Launch(t, cluster.Options{
		BinaryDirectory: binaryDirectory, SiteCount: 1, StoreNodeCount: 1, NoDelay: true, NoSequencer: true, Volumes: []cluster.VolumeOptions{{Name: "airport"}},
	})
	site := sites.Description().Sites[0]
	newCommand := func(arguments ...string) func() error {
		return func() error {
			return sites.NewProductCommand(t.Context(), append(arguments, "--config", site.ConfigFile, "--volume", "airport")...).Run()
		}
	}
	runGuestWithFaults(t, sites.Description(), "testdata/two_volumes.sh", site.SMBAddress, map[string]func() error{
		"drain": newCommand("drain", "--disconnect"), "resume": newCommand("resume"),
	})

	require.NoError(t, newCommand("drain", "--disconnect")())
	client := newDefaultClient(sites, site.SMBAddress)
	client.requireRPCOutput(t, map[string]string{"netshareenumall 1": "netname: airport", "netsharegetinfo files 1": "netname: files"})
	client.requireStatus(t, "airport", "ls", "DEVICE_NOT_READY")
}
