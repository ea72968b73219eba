package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestQueueDelaysWhatAPolicerPassesAtOnce(t *testing.T) {
	for hasPolicer, expectedMaxDelay := range map[bool]time.Duration{false: 16 * time.Millisecond, true: 10 * time.Millisecond} {
		// A packet takes 1 ms, and two are sent in that time.
		config := Config{RoundTrip: 20 * time.Millisecond, BitsPerSecond: 8e6, MaxQueueDelay: 5 * time.Millisecond, HasPolicer: hasPolicer}
		bottleneck := Bottleneck{Config: config, Random: rand.New(rand.NewPCG(1, 1))}
		deliveredCount, maxDelay := 0, time.Duration(0)
		for index := range 2000 {
			now := time.Unix(0, 0).Add(time.Duration(index) * time.Millisecond / 2)
			if deliveryAt, isDelivered := bottleneck.AdmitPacket(1000, now); isDelivered {
				deliveredCount, maxDelay = deliveredCount+1, max(maxDelay, deliveryAt.Sub(now))
			}
		}
		assert.Equal(t, 1005, deliveredCount, "hasPolicer %t", hasPolicer)
		assert.Equal(t, expectedMaxDelay, maxDelay, "hasPolicer %t", hasPolicer)
	}
}
