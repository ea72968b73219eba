package simulation

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("TestFewSeedsOfEachModeKeepThePromises runs instead")
	}
}

func TestFewSeedsOfEachModeKeepThePromises(t *testing.T) {
	for _, options := range []Options{{Seed: 1}, {Seed: 1, HasPairs: true}, {Seed: 1, HasSMBClients: true}, {Seed: 1, HasExtendedWorkload: true}} {
		var total Result
		RunSeeds(t.Context(), options, 8, runtime.GOMAXPROCS(0), func(result Result, err error) {
			assert.NoError(t, err, "%+v", options)
			total.Add(result)
		})
		require.Positive(t, total.SaveCount, "%+v", options)
	}
}

func TestSeedsKeepThePromises(t *testing.T) {
	skipIfShort(t)
	var total Result
	RunSeeds(t.Context(), Options{Seed: 1}, 400, runtime.GOMAXPROCS(0), func(result Result, err error) {
		assert.NoError(t, err)
		total.Add(result)
	})
	require.Positive(t, total.SaveCount)
	require.Positive(t, total.FaultCount)
	require.Positive(t, total.ConflictCopyCount)
	require.Positive(t, total.TrimmedBatchCount)
	require.Positive(t, total.CollectedVersionCount)
	require.Positive(t, total.CollectedPackCount)
	require.Positive(t, total.CollectedTombstoneCount)
	require.Positive(t, total.RetainedEditCount)
	require.Positive(t, total.RevocationCount)
	require.Positive(t, total.TagCount)
	require.Positive(t, total.ArrivalListingCount)
	require.Positive(t, total.StreamedOpenCount)
	require.Positive(t, total.PulledPackCount)
	require.Positive(t, total.OrderedChangeCount)
	require.Positive(t, total.HiddenUpdateCount)
}

func TestSeedReplaysExactly(t *testing.T) {
	skipIfShort(t)
	for seed := range uint64(26) {
		hasPairs, hasSMBClients := seed%5 == 0, seed >= 20
		var first, second strings.Builder
		expected, _ := Run(Options{Seed: seed, HasPairs: hasPairs, HasSMBClients: hasSMBClients, Trace: &first})
		actual, _ := Run(Options{Seed: seed, HasPairs: hasPairs, HasSMBClients: hasSMBClients, Trace: &second})
		require.Equal(t, expected, actual, "seed %d", seed)
		require.Equal(t, first.String(), second.String(), "seed %d", seed)
		untraced, _ := Run(Options{Seed: seed, HasPairs: hasPairs, HasSMBClients: hasSMBClients})
		require.Equal(t, expected, untraced, "seed %d", seed)
	}
}

func TestSMBClientsKeepThePromises(t *testing.T) {
	skipIfShort(t)
	var total Result
	for hasPairs, seedCount := range map[bool]uint64{false: 40, true: 10} {
		RunSeeds(t.Context(), Options{Seed: 1, HasPairs: hasPairs, HasSMBClients: true}, seedCount, runtime.GOMAXPROCS(0), func(result Result, err error) {
			assert.NoError(t, err, "with pairs: %t", hasPairs)
			total.Add(result)
		})
	}
	require.Positive(t, total.SaveCount)
	require.LessOrEqual(t, total.ExcusedMixCount, int64(5), "mixes that known issues explain, in 50 seeds")
	require.Positive(t, total.TakeoverCount)
	require.Positive(t, total.SMB.CachedReadCount)
	require.Positive(t, total.SMB.CachedWriteCount)
	require.Positive(t, total.SMB.DeferredCloseCount)
	require.Positive(t, total.SMB.SharedHandleCount)
	require.Positive(t, total.SMB.BreakCount)
	require.Positive(t, total.SMB.ReclaimCount)
	require.Positive(t, total.SMB.LostHandleCount)
}

func TestPairsKeepThePromises(t *testing.T) {
	skipIfShort(t)
	var total Result
	RunSeeds(t.Context(), Options{Seed: 1, HasPairs: true}, 60, runtime.GOMAXPROCS(0), func(result Result, err error) {
		assert.NoError(t, err)
		total.Add(result)
	})
	require.Positive(t, total.TakeoverCount)
	require.Positive(t, total.SplitCount)
}

func TestExtendedWorkloadKeepsThePromises(t *testing.T) {
	skipIfShort(t)
	var total Result
	for _, hasSMBClients := range []bool{false, true} {
		RunSeeds(t.Context(), Options{Seed: 1, HasSMBClients: hasSMBClients, HasExtendedWorkload: true}, 20, runtime.GOMAXPROCS(0), func(result Result, err error) {
			assert.NoError(t, err, "with SMB clients: %t", hasSMBClients)
			total.Add(result)
		})
	}
	require.Positive(t, total.LockedTurnCount)
	require.Positive(t, total.SMB.LockCount)
	require.Positive(t, total.SMB.StreamWriteCount)
	require.Positive(t, total.SMB.RemoveCount)
}
