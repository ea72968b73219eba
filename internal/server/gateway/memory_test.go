package gateway

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/quota"
)

func TestLowMemoryRefusesOnlyTheUsersWhoHoldMost(t *testing.T) {
	const freeBytes = 64 << 20
	var monitor memoryMonitor
	pool := quota.Pool{Limit: 1 << 30, MayHold: monitor.hasMemoryFor}
	large := quota.Reservation{Account: pool.GetAccount(security.DeriveUserSID("large"))}
	small := quota.Reservation{Account: pool.GetAccount(security.DeriveUserSID("small"))}
	runtime.GC()
	limitBytes := monitor.takeSample(math.MaxInt64) + reservedMemoryBytes + freeBytes
	require.True(t, large.Add(freeBytes))

	allocation := make([]byte, freeBytes)
	runtime.GC()
	monitor.takeSample(limitBytes)
	require.False(t, large.Add(1))
	require.True(t, small.Add(minUserMemoryBytes))
	runtime.KeepAlive(allocation)

	runtime.GC()
	monitor.takeSample(limitBytes)
	require.True(t, large.Add(1))
}

func TestRefusalsEndSoonAfterMemoryIsFreed(t *testing.T) {
	const freeBytes = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var monitor memoryMonitor
	runtime.GC()
	limitBytes := monitor.takeSample(math.MaxInt64) + reservedMemoryBytes + freeBytes
	allocation := make([]byte, freeBytes)
	runtime.GC()
	monitor.takeSample(limitBytes)
	require.False(t, monitor.hasMemoryFor(freeBytes))
	runtime.KeepAlive(allocation)
	require.Eventually(t, func() bool {
		monitor.refreshSample(limitBytes)
		return monitor.hasMemoryFor(freeBytes)
	}, time.Minute, memorySampleInterval)
}
