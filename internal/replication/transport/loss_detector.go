package transport

import "math"

const (
	// A baseline is measured over about baselinePackets. After congestion it weighs as much as minBaselinePackets, so
	// that loss which outlasts the lower rate soon counts as random.
	baselinePackets, minBaselinePackets = 16384, 256
	// A baseline of minTrustedShare of minCongestionFrequency is believed on any link.
	minTrustedShare = 0.4
	minBaseline     = 1e-4
)

// baselineUse says what a packet tells about the loss that occurs at any rate.
type baselineUse int

const (
	// baselineIgnores a packet that is expected to meet congestion.
	baselineIgnores baselineUse = iota
	// baselineLearns from a packet that may have met it.
	baselineLearns
	// baselineTrusts a packet that was sent below the rate of the last congestion, or towards a deep queue.
	baselineTrusts
)

// runDetector finds a rise in the frequency of runs of consecutive losses, by a cumulative sum (CUSUM) of
// log-likelihood ratios. It counts runs because one fault of the line can lose any number of packets.
type runDetector struct {
	minRunLength int
	// Frequencies are runs per delivered packet. That of congestion is modelled as twice the baseline, plus
	// minCongestionFrequency. No baseline over maxBaseline is believed.
	minCongestionFrequency, maxBaseline float64
	// trustedBaseline is the most that the baseline can reach by packets that may have met congestion. Otherwise a
	// sender that always exceeds a limit would learn the loss that it causes.
	trustedBaseline float64

	// baseline is the frequency of random loss, over baselineWeight packets.
	baseline, baselineWeight float64
	score                    float64
}

func newRunDetector(minRunLength int, minCongestionFrequency, maxBaseline float64) runDetector {
	baseline := minTrustedShare * minCongestionFrequency
	return runDetector{
		minRunLength: minRunLength, minCongestionFrequency: minCongestionFrequency, maxBaseline: maxBaseline,
		trustedBaseline: baseline, baseline: baseline, baselineWeight: minBaselinePackets,
	}
}

func (d *runDetector) getBaseline() float64 {
	return min(max(d.baseline, minBaseline), d.trustedBaseline, d.maxBaseline)
}

func (d *runDetector) getCongestionFrequency() float64 {
	return 2*d.getBaseline() + d.minCongestionFrequency
}

// addOutcome takes a packet that is the runLength-th loss in a row, or delivered if that is 0.
func (d *runDetector) addOutcome(runLength int, use baselineUse) {
	baseline, congestionFrequency := d.getBaseline(), d.getCongestionFrequency()
	switch runLength {
	case 0:
		if d.score = max(d.score-(congestionFrequency-baseline), 0); use != baselineIgnores {
			d.baselineWeight = min(d.baselineWeight+1, baselinePackets)
			d.baseline -= d.baseline / d.baselineWeight
		}
	case d.minRunLength:
		if d.score += math.Log(congestionFrequency / baseline); use != baselineIgnores {
			d.baseline += 1 / d.baselineWeight
		}
	}
	if use == baselineTrusts {
		d.trustedBaseline = max(2*d.baseline, minTrustedShare*d.minCongestionFrequency)
	}
}

// lossDetector tells congestion from random loss. It takes the outcomes in the order of sending.
type lossDetector struct {
	// A fast sender loses the tail of each batch. Those runs can be rarer than random losses, but they are longer.
	allRuns, longRuns runDetector
	runLength         int
}

func newLossDetector() lossDetector {
	return lossDetector{allRuns: newRunDetector(1, 0.02, 0.1), longRuns: newRunDetector(3, 0.005, 0.01)}
}

// addOutcome takes the next packet.
func (d *lossDetector) addOutcome(isLost bool, use baselineUse) {
	if d.runLength++; !isLost {
		d.runLength = 0
	}
	d.allRuns.addOutcome(d.runLength, use)
	d.longRuns.addOutcome(d.runLength, use)
}

func (d *lossDetector) hasEvidence() bool { return d.allRuns.score > 0 || d.longRuns.score > 0 }

// isCongested reports whether random loss gives so much evidence less than once in falseAlarmPackets.
func (d *lossDetector) isCongested(falseAlarmPackets float64) bool {
	exceedsThreshold := func(d *runDetector) bool { return d.score > math.Log1p(d.getCongestionFrequency()*falseAlarmPackets) }
	return exceedsThreshold(&d.allRuns) || exceedsThreshold(&d.longRuns)
}

// hasBaselineOver reports whether enough packets since weakenBaseline show more random loss than lossRate.
func (d *lossDetector) hasBaselineOver(lossRate float64) bool {
	return d.allRuns.baselineWeight >= 6*minBaselinePackets && d.allRuns.getBaseline() > lossRate
}

func (d *lossDetector) clearEvidence() { d.allRuns.score, d.longRuns.score = 0, 0 }

func (d *lossDetector) weakenBaseline() {
	d.allRuns.baselineWeight, d.longRuns.baselineWeight = minBaselinePackets, minBaselinePackets
}
