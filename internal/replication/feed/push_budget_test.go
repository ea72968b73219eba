package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPushBudgetFollowsTheHitRate(t *testing.T) {
	const fileBytes, fileCount = 4 << 20, 20_000
	for _, test := range []struct {
		name             string
		openedPercent    int
		expectedFraction float64
	}{
		{"every file is opened", 100, 1},
		{"half are opened", 50, 1},
		// The first GiB, and 64 KiB for each of 20,000 seconds, of 78 GiB.
		{"none is opened", 0, 0.028},
		{"a tenth is opened", 10, 0.028 / (1 - 0.1*pushRefundFactor)},
	} {
		budget, pushedCount := newPushBudget(), 0
		for index := range uint64(fileCount) {
			now := time.Unix(int64(index), 0)
			if budget.getBalanceBytes(now) < fileBytes {
				continue
			}
			budget.charge(index, fileBytes, fileBytes, now)
			if pushedCount++; pushedCount%100 < test.openedPercent {
				budget.refund(index)
				budget.refund(index) // A second open repays nothing.
			}
		}
		require.InDelta(t, test.expectedFraction, float64(pushedCount)/fileCount, 0.002, test.name)
	}
}
