package feed

import "time"

const (
	maxPushBudgetBytes       = 1 << 30
	pushBudgetBytesPerSecond = 64 << 10
	// An opened file repays its packs pushRefundFactor times, so the budget lasts while half of the bytes are opened.
	pushRefundFactor = 2
)

// pushBudget is a token bucket for the packs of files that a site has not used, which it gets because it
// saves in their directories. It performs no I/O.
type pushBudget struct {
	spentBytes int64
	updateTime time.Time
	// unopenedBytes is what was charged for the last version of each file, by interest.
	unopenedBytes recentMap[uint64, int64]
	// chargedPacks says whether each recent pack was charged, by ID.
	chargedPacks recentMap[string, bool]
}

func newPushBudget() pushBudget {
	return pushBudget{unopenedBytes: recentMap[uint64, int64]{capacity: interestCapacity}, chargedPacks: recentMap[string, bool]{capacity: pushedPackCapacity}}
}

func (b *pushBudget) getSpentBytes(now time.Time) int64 {
	return max(b.spentBytes-int64(now.Sub(b.updateTime).Abs().Seconds()*pushBudgetBytesPerSecond), 0)
}

func (b *pushBudget) getBalanceBytes(now time.Time) int64 {
	return max(maxPushBudgetBytes-b.getSpentBytes(now), 0)
}

// charge counts a pack of sizeBytes, which ends at endOffset of its version.
func (b *pushBudget) charge(interest uint64, sizeBytes, endOffset int64, now time.Time) {
	b.spentBytes = b.getSpentBytes(now) + sizeBytes
	b.updateTime = now
	b.unopenedBytes.set(interest, endOffset)
}

func (b *pushBudget) credit(sizeBytes int64) { b.spentBytes = max(b.spentBytes-sizeBytes, 0) }

// refund records that the site has opened a file.
func (b *pushBudget) refund(interest uint64) {
	if sizeBytes, _ := b.unopenedBytes.get(interest); sizeBytes > 0 {
		b.credit(pushRefundFactor * sizeBytes)
		b.unopenedBytes.set(interest, 0)
	}
}
