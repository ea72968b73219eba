package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const testCapacity = 500e6 / 8

// saturateLink runs c for 20 s against a fluid bottleneck whose queue holds at least otherQueueDelay of
// other traffic, and returns the last queue delay.
func saturateLink(c *rateController, capacity float64, otherQueueDelay time.Duration) (queueDelay time.Duration) {
	const roundTrip = 10 * sampleDuration
	var queuedBytes float64
	var feedback []rateSample
	for now := time.Duration(0); now < 20*time.Second; now += sampleDuration {
		queuedBytes += c.rate * sampleDuration.Seconds()
		deliveredBytes := min(queuedBytes, capacity*sampleDuration.Seconds())
		queuedBytes -= deliveredBytes
		queueDelay = max(time.Duration(queuedBytes/capacity*float64(time.Second)), otherQueueDelay)
		feedback = append(feedback, rateSample{sendRate: c.rate, receiveRate: deliveredBytes / sampleDuration.Seconds(), queueDelay: queueDelay})
		if now >= roundTrip {
			c.addSample(feedback[0], roundTrip, now)
			feedback = feedback[1:]
		}
	}
	return queueDelay
}

func TestRateConverges(t *testing.T) {
	for name, test := range map[string]struct {
		startRate, capacity, expectedRate   float64
		otherQueueDelay, expectedQueueDelay time.Duration
	}{
		"after a reduction":     {testCapacity / 20, testCapacity, testCapacity, 0, targetQueueDelay},
		"after the link halves": {testCapacity, testCapacity / 2, testCapacity / 2, 0, 2 * targetQueueDelay},
		"beside a full queue":   {testCapacity, testCapacity, testCapacity / 4, 4 * targetQueueDelay, 4 * targetQueueDelay},
	} {
		c := rateController{rate: test.startRate, peakRate: testCapacity}
		queueDelay := saturateLink(&c, test.capacity, test.otherQueueDelay)
		assert.InEpsilon(t, test.expectedRate, c.rate, 0.25, name)
		assert.InEpsilon(t, test.expectedQueueDelay, queueDelay, 0.25, name)
	}
}

func TestProbesFindTheCapacityAndThenBecomeRare(t *testing.T) {
	c, probeCount := newRateController(), 0
	for now := time.Duration(0); now < 24*time.Hour; now = c.nextProbeTime {
		probeCount++
		c.startProbe(now, 0)
		c.addSample(rateSample{sendRate: probeGain * c.rate, receiveRate: min(probeGain*c.rate, testCapacity), isProbe: true}, 0, now)
		assert.Equal(t, probeCount >= 5, c.rate == testCapacity, "after %d probes", probeCount)
	}
	assert.Less(t, probeCount, 50)
}

func TestOnlyHeavyLossLowersTheRate(t *testing.T) {
	for lossInterval, isLowered := range map[int]bool{1000: false, 100: false, 25: false, 10: true, 2: true} {
		c := rateController{rate: testCapacity, peakRate: testCapacity}
		for index := range 10 * lossWindowPackets {
			assert.False(t, c.addOutcome(0, index%lossInterval == 0, time.Second))
		}
		assert.Equal(t, isLowered, c.rate < testCapacity, "one loss in %d packets", lossInterval)
		assert.Greater(t, c.rate, 0.4*testCapacity, "packets sent before a reduction caused another")
	}
}

func TestPeakRateDecaysOnlyWhileTheQueueIsEmpty(t *testing.T) {
	for backgroundDelay, isKept := range map[time.Duration]bool{0: false, 4 * targetQueueDelay: true} {
		p := pacer{rateController: rateController{rate: testCapacity, peakRate: testCapacity}}
		p.minOneWayDelay.add(0, 0)
		for number := range uint64(20) {
			p.recordDelivery(delivery{departure: departure{sentBytes: number, burstNumber: number}, receiveTime: backgroundDelay}, 0)
		}
		p.startProbe(0, 0)
		assert.Equal(t, isKept, p.peakRate == testCapacity, backgroundDelay)
	}
}
