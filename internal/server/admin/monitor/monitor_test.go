package monitor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/storage/record"
)

const silenceTimeout = 45 * time.Second

func observeStatus(sites *Sites, sequence uint64, status *record.SiteStatus) {
	change := &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}}
	sites.ObserveBatches([]*record.Batch{{Sequence: sequence, Submissions: []*record.Submission{{Records: []*record.Record{change}}}}})
}

func advanceClock(sites *Sites, duration time.Duration, isCurrent bool) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		sites.SetCurrent(isCurrent)
	}
}

func TestSilenceIsMeasuredOnTheLocalClock(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			sites, status := NewSites("local", silenceTimeout), &record.SiteStatus{Site: "other", Time: time.Now().Add(skew).UnixNano()}
			requireState := func(expected string) {
				t.Helper()
				state, _ := sites.GetState(status)
				require.Equal(t, expected, state, "skew %s", skew)
			}
			advanceClock(sites, 40*time.Second, true)
			requireState(api.SiteUnknown)
			advanceClock(sites, 10*time.Second, true)
			requireState(api.SiteDisconnected)
			observeStatus(sites, 1, status)
			advanceClock(sites, 40*time.Second, true)
			requireState(api.SiteConnected)
			advanceClock(sites, 10*time.Second, true)
			requireState(api.SiteDisconnected)

			// A gateway that is cut off or paused does not blame the others.
			advanceClock(sites, time.Minute, false)
			requireState(api.SiteUnknown)
			require.Equal(t, time.Minute, sites.GetLocalLag())
			advanceClock(sites, time.Minute, true)
			time.Sleep(time.Hour)
			sites.SetCurrent(true)
			requireState(api.SiteUnknown)
		})
	}
}

func TestClockOffsetAndLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const skew, localRoundTrip, otherRoundTrip = 7 * time.Minute, 20 * time.Millisecond, 240 * time.Millisecond
		sites := NewSites("local", silenceTimeout)
		observeStatus(sites, 1, &record.SiteStatus{Site: "local", Time: time.Now().Add(-localRoundTrip).UnixNano()})
		status := &record.SiteStatus{Site: "other", Sequence: 1, Details: &record.SiteDetails{FeedRoundTripNanoseconds: int64(otherRoundTrip)}}
		for index, queueDelay := range []time.Duration{time.Second, 0, 3 * time.Second} {
			time.Sleep(15 * time.Second)
			status.Time = time.Now().Add(skew - (localRoundTrip+otherRoundTrip)/2 - queueDelay).UnixNano()
			observeStatus(sites, uint64(2+index), status)
		}
		offset, isKnown := sites.GetClockOffset("other")
		require.True(t, isKnown)
		require.Equal(t, skew, offset)
		_, lag := sites.GetState(status)
		require.Equal(t, 30*time.Second, lag, "the site has not applied batch 2")
	})
}

func TestSeriesKeepsQuantilesForAnHour(t *testing.T) {
	var series Series
	for range 2 * maxSampleCount {
		series.AddSample(api.Sample{})
	}
	for count := range 200 {
		series.AddDelay(time.Duration(200-count) * time.Second)
	}
	series.AddSample(api.Sample{})
	last := series.GetLast()
	require.Equal(t, []float64{100, 198}, []float64{last.SaveToVisibleP50Seconds, last.SaveToVisibleP99Seconds})
	require.Equal(t, 198*time.Second, series.GetRecentP99())
	require.Len(t, series.ListSamples(), maxSampleCount)
}

func TestOnlyAlternatingSendersAreSeveralGateways(t *testing.T) {
	// Each letter is a status from that process.
	for senders, expected := range map[string]bool{
		"aaaaaaa": false, "aaabbbb": false, "abcdefg": false, "aababbb": false, "ababcbc": false, "abadcdc": false,
		"aababab": true, "abababaaaaaaa": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			sites := NewSites("local", silenceTimeout)
			change := &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: &record.SiteStatus{Site: "other"}}}
			for _, writerID := range senders {
				time.Sleep(silenceTimeout / 6)
				sites.ObserveBatches([]*record.Batch{{Submissions: []*record.Submission{{WriterId: uint64(writerID), Records: []*record.Record{change}}}}})
			}
			require.Equal(t, expected, sites.HasSeveralGateways("other"), senders)
		})
	}
}

func TestUnobservedBatchesMayHoldAnyMove(t *testing.T) {
	const movedID, otherID = 7, 8
	var moves Moves
	require.EqualValues(t, 10, moves.GetLastSequence([]uint64{otherID}, 10))
	require.Zero(t, moves.GetLastSequence(nil, 10))
	move := &record.Record_DirectoryOperation{DirectoryOperation: &record.DirectoryOperation{Kind: record.DirectoryOperation_KIND_MOVE, DirectoryId: movedID}}
	moves.ObserveBatches([]*record.Batch{{Sequence: 11}, {Sequence: 12, Submissions: []*record.Submission{{Records: []*record.Record{{Kind: move}}}}}, {Sequence: 13}})
	require.EqualValues(t, 10, moves.GetLastSequence([]uint64{otherID}, 13))
	require.EqualValues(t, 12, moves.GetLastSequence([]uint64{movedID, otherID}, 13))
	moves.ObserveBatches([]*record.Batch{{Sequence: 50}})
	require.EqualValues(t, 49, moves.GetLastSequence([]uint64{otherID}, 50))
}

func TestReportAgeCountsTheDelayOfAStatusButNoClockStep(t *testing.T) {
	const difference = 50 * time.Second
	for appliedSequence, expectedAge := range map[uint64]time.Duration{1: difference, 2: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			sites := NewSites("local", silenceTimeout)
			observeStatus(sites, 1, &record.SiteStatus{Site: "other", Time: time.Now().UnixNano()})
			advanceClock(sites, time.Minute, true)
			observeStatus(sites, 2, &record.SiteStatus{Site: "local", Time: time.Now().UnixNano()})
			advanceClock(sites, time.Second, true)
			status := &record.SiteStatus{Site: "other", Sequence: appliedSequence, Time: time.Now().Add(-difference).UnixNano()}
			observeStatus(sites, 3, status)
			require.Equal(t, expectedAge, sites.GetReportAge("other"))
			state, _ := sites.GetState(status)
			require.Equal(t, expectedAge < silenceTimeout, state == api.SiteConnected)
		})
	}
}
