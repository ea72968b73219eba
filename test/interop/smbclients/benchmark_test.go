//go:build interop

package smbclients

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// BenchmarkStat measures the cost of a signed round trip to a gateway process. One operation is CREATE,
// QUERY_INFO and CLOSE of a client's own file, sent one after the other.
func BenchmarkStat(b *testing.B) {
	sites := launchSites(b, 1)
	site := sites.Description().Sites[0]
	var clients []*smbtest.Client
	stat := func(clientIndex int) {
		client := clients[clientIndex]
		create := smbtest.Create{Name: fmt.Sprint(clientIndex), Access: security.FileReadAttributes, Disposition: smbtest.DispositionOpenIf}
		file := client.Call(smbtest.NewCreate(create)).FileID()
		for _, request := range []smbtest.Request{smbtest.NewQueryInfo(file, 1, 18, 0, 1024), smbtest.NewClose(file)} {
			if status := client.Call(request).Status; status != wire.StatusSuccess {
				b.Errorf("%s returned %s", request.Command, status)
			}
		}
	}
	for _, clientCount := range []int{1, 8, 32, 256} {
		for len(clients) < clientCount {
			clients = append(clients, connectRawClient(b, sites, site.SMBAddress))
			stat(len(clients) - 1)
		}
		b.Run(fmt.Sprint("clients=", clientCount), func(b *testing.B) {
			cpuSecondsBefore := readCPUSeconds(b, sites.GetProcessID(site.Name))
			var startedCount atomic.Int64
			var group sync.WaitGroup
			for clientIndex := range clients {
				group.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						stat(clientIndex)
					}
				})
			}
			group.Wait()
			b.ReportMetric((readCPUSeconds(b, sites.GetProcessID(site.Name))-cpuSecondsBefore)*1e6/float64(b.N), "gateway-µs/op")
		})
	}
}

// BenchmarkSave measures overwriting a file with 64 KiB under an oplock, for which the gateway records the unflushed writes.
func BenchmarkSave(b *testing.B) {
	const oplockExclusive, fileCount = 8, 61
	sites := launchSites(b, 1)
	client, content := connectRawClient(b, sites, sites.Description().Sites[0].SMBAddress), make([]byte, 64<<10)
	var latencies []time.Duration
	for b.Loop() {
		rand.Read(content)
		startTime := time.Now()
		file := client.Call(smbtest.NewCreate(smbtest.Create{
			Name: fmt.Sprint(len(latencies) % fileCount), Access: security.FileModify, Disposition: smbtest.DispositionOverwriteIf, OplockLevel: oplockExclusive,
		})).FileID()
		require.Equal(b, wire.StatusSuccess, client.Call(smbtest.NewWrite(file, 0, content)).Status)
		require.Equal(b, wire.StatusSuccess, client.Call(smbtest.NewClose(file)).Status)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}

func readCPUSeconds(b *testing.B, processID int) float64 {
	process, err := procfs.NewProc(processID)
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	return stat.CPUTime()
}
