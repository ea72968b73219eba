package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
)

func newAirportFixture(t *testing.T, siteCount int, gatewayConfig ...string) *fixture {
	return newVolumeFixture(t, cluster.Options{SiteCount: siteCount, NoSequencer: true, GatewayConfig: gatewayConfig, Volumes: []cluster.VolumeOptions{{Name: "airport"}}})
}

// requireExchange saves a new file in share at the site with index sourceIndex, and waits for it at the other.
func (f *fixture) requireExchange(sourceIndex int, share string, sizeBytes int) {
	f.t.Helper()
	name, content := fmt.Sprintf("%x", generateContent(8)), generateContent(sizeBytes)
	f.waitForShare(sourceIndex, share).save(name, content)
	f.waitForShare(1-sourceIndex, share).waitForContent(name, content)
}

func (f *fixture) waitForShare(siteIndex int, share string) workstation {
	f.t.Helper()
	alice := f.connectToShare(siteIndex, "alice", share)
	f.waitUntil("share "+share, func() bool { return canListShare(alice) })
	return alice
}

// cutOffAirport returns once site01 has noticed, since a healed link would deliver a put that began earlier.
func (f *fixture) cutOffAirport() {
	f.Apply(cluster.Partition, "airport-store")
	f.waitUntil("the outage", func() bool { return !query[api.Transfers](f, 0, "transfers", "--volume", "airport").IsStoreReachable })
}

func TestOutageAndFullJournalOfOneVolumeLeaveTheOtherWorking(t *testing.T) {
	const fileBytes = 256 << 10
	f := newAirportFixture(t, 2, "journal.max_size = '8 MiB'")
	f.cutOffAirport()
	var backlog []string
	for _, user := range []string{"alice", "mallory", "alice", "mallory"} { // Each device may fill most of what the others leave.
		for client := f.connectToShare(0, user, "airport").client; ; {
			name, content := fmt.Sprint("backlog", len(backlog)), generateContent(fileBytes)
			err := client.Run(t.Context(), timeout, func(share *smb2.Share) error { return share.WriteFile(name, []byte(content), 0o644) })
			if smbclient.HasStatus(err, smbclient.StatusDiskFull) {
				break
			}
			require.NoError(t, err)
			backlog = append(backlog, name, content)
		}
	}
	require.InDelta(t, 6<<20, len(backlog)/2*fileBytes, 1<<20, "the other volume keeps a quarter")
	f.requireExchange(0, cluster.ShareName, 4*fileBytes)

	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	f.Apply(cluster.EmptyDisk, "site02") // It cannot join airport.
	f.requireExchange(0, cluster.ShareName, 4*fileBytes)
	f.requireExchange(1, cluster.ShareName, 4*fileBytes)
	f.waitForShare(0, "airport").waitForContent(backlog...)

	f.Apply(cluster.Partition, "store1") // The first volume is not special.
	f.Apply(cluster.Heal, "airport-store")
	f.waitForShare(1, "airport").waitForContent(backlog...)
	f.requireExchange(1, "airport", fileBytes)
}

func TestRetiredOrDamagedVolumeRestartsAlone(t *testing.T) {
	f := newAirportFixture(t, 2)
	f.requireExchange(1, "airport", 100)
	f.Apply(cluster.Stop, "site02")
	// A file in place of the journal's directory is fatal, and a damaged index is rebuilt.
	journalPath := f.getStatePath(1, "volumes/airport/journal")
	require.NoError(t, os.Rename(journalPath, journalPath+".moved"))
	require.NoError(t, os.WriteFile(journalPath, nil, 0o600))
	manifestPaths, _ := filepath.Glob(f.getStatePath(1, "volumes/airport/index/MANIFEST-*"))
	require.NotEmpty(t, manifestPaths)
	for _, path := range manifestPaths {
		require.NoError(t, os.Remove(path))
	}
	f.Apply(cluster.Start, "site02")
	colleague := f.connectRaw(1, "mallory")
	f.requireExchange(1, cluster.ShareName, 100)
	f.waitForVolumeFailure(1, "open journal")
	require.NoError(t, os.Remove(journalPath))
	require.NoError(t, os.Rename(journalPath+".moved", journalPath))
	f.requireExchange(1, "airport", 100)

	f.requireExit(0, 0, "retire", "site02", "--force", "--volume", "airport")
	retired := f.connectToShare(1, "alice", "airport")
	f.waitUntil("the end of the retired volume's share", func() bool { return !canListShare(retired) })
	f.requireExchange(1, cluster.ShareName, 100)
	f.waitForVolumeFailure(1, "retired")
	segments, _ := filepath.Glob(filepath.Join(journalPath, "*"))
	countStops := func() int {
		log, _ := os.ReadFile(f.getStatePath(1, "../log"))
		return strings.Count(string(log), "will be started again")
	}
	stopCount := countStops()
	f.waitUntil("another start", func() bool { return countStops() > stopCount })
	laterSegments, _ := filepath.Glob(filepath.Join(journalPath, "*"))
	require.Equal(t, segments, laterSegments, "a retired volume's starts take no disk space")
	f.requireExit(0, 0, "reinstate", "site02", "--volume", "airport")
	f.requireExchange(1, "airport", 100)

	f.connect(0, "alice").save("last", "1")
	f.waitForName(colleague, "last") // This client cannot reconnect.
}

func (f *fixture) waitForVolumeFailure(siteIndex int, expected string) {
	f.t.Helper()
	f.waitUntil("a status with "+expected, func() bool {
		_, diagnostics, exitCode := f.runCommand(siteIndex, "status")
		return exitCode != 0 && strings.Contains(diagnostics, expected)
	})
}

func TestRemovedVolumeStrandsNoSave(t *testing.T) {
	f := newAirportFixture(t, 1)
	configPath := f.Description().Sites[0].ConfigFile
	original, err := os.ReadFile(configPath)
	require.NoError(t, err)
	writeConfig := func(text string) { require.NoError(t, os.WriteFile(configPath, []byte(text), 0o600)) }
	renamed := strings.ReplaceAll(string(original), "'airport'", "'Terminal'")

	f.Apply(cluster.Stop, "site01") // An earlier stop without saves proves nothing about a later one.
	f.Apply(cluster.Start, "site01")
	alice := f.waitForShare(0, "airport")
	f.cutOffAirport()
	alice.save("unstored", "1")
	f.Apply(cluster.Stop, "site01")
	writeConfig(renamed)
	require.Contains(t, f.requireExit(2, 0, "gateway"), `unstored saves of volume "airport"`)

	require.NoError(t, os.Rename(f.getStatePath(0, "volumes/airport"), f.getStatePath(0, "volumes/terminal")))
	f.Apply(cluster.Heal, "airport-store")
	f.Apply(cluster.Start, "site01")
	f.waitForShare(0, "Terminal").waitForContent("unstored", "1")
	f.requireExit(0, 0, "drain", "--disconnect", "--volume", "terminal")
	f.Apply(cluster.Stop, "site01")
	writeConfig(string(original))
	f.Apply(cluster.Start, "site01")
	f.waitForShare(0, "airport").waitForContent("unstored", "1")
}

func TestVolumeIsNotJoinedTwice(t *testing.T) {
	f := newVolumeFixture(t, cluster.Options{SiteCount: 1, NoSequencer: true})
	f.Apply(cluster.Stop, "site01")
	access, configPath := f.Store(), f.Description().Sites[0].ConfigFile
	original, err := os.ReadFile(configPath)
	require.NoError(t, err)
	table := fmt.Sprintf("[[volumes]]\nname = 'alias'\nstore = {bucket = %q, endpoints = ['http://%s'], region = 'us-east-1', access_key_id = %q, secret_access_key = %q, path_style = true, allow_http = true}",
		access.Bucket, access.Addresses[0], access.AccessKey, access.SecretKey)
	require.NoError(t, os.WriteFile(configPath, append(original, table...), 0o600))
	f.Apply(cluster.Start, "site01")
	f.waitForVolumeFailure(0, "expected different volumes")
}
