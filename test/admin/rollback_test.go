package admin

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/cluster"
)

func TestDrainedGatewayReturnsToThePreviousRelease(t *testing.T) {
	t.Parallel()
	oldBinary, link := buildRelease(t, format5Release), filepath.Join(t.TempDir(), "sitefs")
	installBinary(t, oldBinary, link)
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 2, GatewayBinary: link})
	restartWith := func(binary string) {
		f.Apply(cluster.Stop, "site01")
		installBinary(t, binary, link)
		f.Apply(cluster.Start, "site01")
	}
	restartWith(filepath.Join(binaryDirectory, "sitefs"))
	f.connect(0, "alice").save("rooms.db", generatePages(false))
	f.openRawFile("rooms.db", true).writeScatteredPages()
	f.requireExit(0, 0, "drain")
	restartWith(oldBinary)
	f.connect(0, "mallory").waitForContent("rooms.db", generatePages(true))
}

func TestFormat1ReleaseRefusesTheDirectoryOfAMember(t *testing.T) {
	t.Parallel()
	oldBinary, link := buildRelease(t, format1Release), filepath.Join(t.TempDir(), "sitefs")
	installBinary(t, oldBinary, link)
	f := launchFixture(t, cluster.Options{NoDelay: true, SiteCount: 1, GatewayBinary: link})
	installBinary(t, filepath.Join(binaryDirectory, "sitefs"), link)
	f.Apply(cluster.Stop, "site01")
	f.Apply(cluster.Start, "site01")
	var ports cluster.PortAllocator
	defer ports.Close()
	ownAddress, err := ports.ReserveAddress("")
	require.NoError(t, err)
	peerAddress, err := ports.ReserveAddress("")
	require.NoError(t, err)
	f.requireExit(0, 0, "pair", "add", peerAddress, "--own-address", ownAddress, "--output", filepath.Join(t.TempDir(), "second.toml"))
	f.Apply(cluster.Stop, "site01")

	configFile := f.GetServingGateway(0).ConfigFile
	paired, err := os.ReadFile(configFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configFile, regexp.MustCompile(`(?s)\[pair\].*`).ReplaceAll(paired, nil), 0o600))
	installBinary(t, oldBinary, link)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	command := f.NewProductCommand(ctx, "gateway", "--config", configFile)
	output, _ := command.CombinedOutput()
	require.Equal(t, 6, command.ProcessState.ExitCode(), "%s", output)
	require.Contains(t, string(output), "identity.json has format version 2", "the state directory is refused, not only the volume")
}
