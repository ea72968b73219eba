package openfile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/testbed/interleaving"
)

func TestConfirmationOfMixedSavesOmitsOnlyDuplicates(t *testing.T) {
	requests := []string{"write 0 4", "write 0 4", "write 0 2", "write 2 4", "write 4 5", "read", "read", "flush", "resize 0", "resize 3", "append", "lock"}
	omittedCount := 0
	for seed := range uint64(20000) {
		random, steps := rand.New(rand.NewPCG(seed, 0)), "A:open, B:open, C:open"
		if seed%2 == 0 {
			steps += ", B:read, B:write 4 5, A:write 0 4, B:read, B:write 0 4"
		}
		for _, devices := range []string{"ABBC", "AAC", "A"} {
			for range random.IntN(3 * len(devices)) {
				steps += ", " + string(devices[random.IntN(len(devices))]) + ":" + requests[random.IntN(len(requests))]
			}
			steps += map[string]string{"ABBC": ", B:close", "AAC": ", C:close", "A": ", A:close"}[devices]
		}
		unconfirmed := newModelFile()
		unconfirmed.skipsConfirmation = true
		_, expected := interleaving.Check(unconfirmed, interleaving.ParseCase(steps), false)
		_, actual := interleaving.Check(newModelFile(), interleaving.ParseCase(steps), false)
		omittedCount += len(expected.Reported) - len(actual.Reported)
		expected.Reported = slices.Compact(slices.Sorted(slices.Values(expected.Reported)))
		actual.Reported = slices.Compact(slices.Sorted(slices.Values(actual.Reported)))
		require.Equal(t, expected, actual, steps)
	}
	require.Positive(t, omittedCount)
	t.Log("omitted reports:", omittedCount)
}
