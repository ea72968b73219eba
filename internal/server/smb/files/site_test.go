package files

import (
	"testing"
	"time"

	"sitefs/internal/server/site/sitetest"
)

// startServers returns one Server for each of siteCount in-memory sites that share a bucket.
func startServers(t testing.TB, siteCount int) []*Server {
	var servers []*Server
	for _, site := range sitetest.Start(t, siteCount) {
		server := NewServer(Config{FileSystem: site.Volume})
		t.Cleanup(server.Close)
		servers = append(servers, server)
	}
	return servers
}

// waitForSynchronization advances the simulated clock past the time in which every change reaches every site.
func waitForSynchronization() { time.Sleep(35 * time.Second) }
