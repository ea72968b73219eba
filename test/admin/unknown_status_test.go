package admin

import (
	"bytes"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/config"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/testbed/cluster"
)

func (f *fixture) waitForSightings(path string, expectedCount int) {
	f.waitUntil("the sites that have seen "+path, func() bool { return len(query[api.PathStatus](f, 0, "status", path).SeenBy) == expectedCount })
}

func TestStatusClaimsNothingAboutASilentSite(t *testing.T) {
	f := newFixture(t, 2)
	alice := f.connect(0, "alice")
	f.connect(1, "mallory").save("before/plan", "1", "unmoved/plan", "1", "deleted", "1")
	alice.waitForContent("before/plan", "1", "unmoved/plan", "1", "deleted", "1")
	f.waitForSightings("before/plan", 2)

	f.Apply(cluster.Partition, "site01", "site02")
	alice.run(func(share *smb2.Share) error { return share.Rename("before", "after") })
	require.Contains(t, f.requireExit(3, 0, "status", "after/plan"), "only this gateway holds 1 change")
	writer := f.connectRaw(0, "alice")
	file := writeUnflushed(t, writer, "flushed", "acknowledged")
	writer.RequireSuccess(smbtest.NewFlush(file))
	require.Contains(t, f.requireExit(3, 0, "status", "flushed"), "only this gateway holds")
	writer.RequireSuccess(smbtest.NewClose(file))
	alice.run(func(share *smb2.Share) error { return share.Remove("deleted") })
	f.Apply(cluster.Heal, "site01")
	f.requireExit(0, 0, "drain")
	f.requireExit(0, 0, "status", "after/plan")
	require.Equal(t, []string{"site02"}, query[api.PathStatus](f, 0, "status", "after/plan").UnconfirmedSites)
	f.waitForSightings("unmoved/plan", 2)
	require.NotContains(t, f.requireExit(0, 0, "status", "deleted"), "Seen by")

	// After a restart, site01 has only the report that site02 made before it was cut off.
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	output, _, _ := f.runCommand(0, "status")
	require.Regexp(t, `\nsite02( +unknown){8} `, output)
	require.False(t, query[api.Status](f, 0, "status").Sites[1].IsReportCurrent)
	f.Apply(cluster.Heal, "site02")
	f.connect(1, "mallory").waitForContent("after/plan", "1")
	f.waitUntil("the confirmation of the rename", func() bool {
		f.requireExit(0, 1, "resume") // This publishes a report.
		return len(query[api.PathStatus](f, 0, "status", "after/plan").SeenBy) == 2
	})
}

func TestTwoGatewaysWithOneNameAreDetected(t *testing.T) {
	f := newFixture(t, 3)
	configFile := f.Description().Sites[2].ConfigFile
	configuration, err := os.ReadFile(configFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configFile, bytes.Replace(configuration, []byte("site = 'site03'"), []byte("site = 'site01'"), 1), 0o600))
	key, err := os.ReadFile(config.GetGatewayKeyPath(f.Description().Sites[0].ConfigFile))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.GetGatewayKeyPath(configFile), key, 0o600))
	f.Apply(cluster.EmptyDisk, "site03")
	for _, siteIndex := range []int{0, 2} {
		f.waitUntil("the failed check", func() bool {
			_, body := f.sendRequest(siteIndex, "GET /healthz", "")
			return body == "failed: "+api.SiteNameCheck+"\n"
		})
	}
	require.Contains(t, f.requireExit(3, 0, "doctor"), "also named site01")
	f.waitUntil("the other site's view", func() bool { return query[api.Status](f, 1, "status").Sites[0].HasSeveralGateways })
	require.Contains(t, f.requireExit(3, 1, "status"), "Several running gateways are named site01")
}

// getMetric returns a metric of site01 that has no labels.
func (f *fixture) getMetric(name string) float64 {
	_, metrics := f.sendRequest(0, "GET /metrics", "", "Authorization", "Bearer "+f.readToken(0, api.MetricsTokenFileName))
	match := regexp.MustCompile(`\n` + name + ` (.*)`).FindStringSubmatch(metrics)
	require.NotNil(f.t, match, name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(f.t, err)
	return value
}

func TestNothingIsUploadedWhileTheStoreIsDown(t *testing.T) {
	const sizeBytes, uploadedBytes, errorCount = 3 << 20, "sitefs_uploaded_bytes_total", "sitefs_upload_errors_total"
	f := newFixture(t, 1)
	f.Apply(cluster.Kill, "store1")
	f.connect(0, "alice").save("large", generateContent(sizeBytes), "small", generateContent(sizeBytes/6))
	f.waitUntil("the outage", func() bool { return !query[api.Transfers](f, 0, "transfers").IsStoreReachable })
	f.waitUntil("retries that send no content", func() bool {
		bytesBefore, errorsBefore := f.getMetric(uploadedBytes), f.getMetric(errorCount)
		f.waitUntil("three retries", func() bool { return f.getMetric(errorCount) >= errorsBefore+3 })
		return f.getMetric(uploadedBytes)-bytesBefore < sizeBytes/12
	})
	before := f.getMetric(uploadedBytes)
	f.Apply(cluster.Start, "store1")
	f.requireExit(0, 0, "drain")
	require.Greater(t, f.getMetric(uploadedBytes), before+sizeBytes)
}
