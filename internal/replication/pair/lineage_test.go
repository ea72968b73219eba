package pair

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/replication/pair/pairpb"
)

// Member a began timeline 1. Member b took over from its session 3, with the records below 100.
var (
	firstTimeline  = &pairpb.Timeline{Id: 1, Member: "a", Epoch: 1, FirstRecordId: 1}
	secondTimeline = &pairpb.Timeline{Id: 2, Member: "b", Epoch: 2, FirstRecordId: 100, ParentSessionNumber: 3}
	firstHistory   = history{firstTimeline}
	secondHistory  = history{firstTimeline, secondTimeline}
)

func TestMayReplaceCopy(t *testing.T) {
	afterRestart := history{firstTimeline, {Id: 2, Member: "b", Epoch: 2, FirstRecordId: 100}}
	for name, test := range map[string]struct {
		primary  history
		copy     *pairpb.Copy
		expected bool
	}{
		"empty disk":                         {secondHistory, &pairpb.Copy{}, true},
		"standby of the running timeline":    {secondHistory, &pairpb.Copy{History: secondHistory, NextRecordId: 500}, true},
		"old image":                          {secondHistory, &pairpb.Copy{History: firstHistory, NextRecordId: 100, HasServedAlone: true}, true},
		"tail that the standby never got":    {secondHistory, &pairpb.Copy{History: firstHistory, NextRecordId: 101, SessionNumber: 3}, true},
		"tail acknowledged alone":            {secondHistory, &pairpb.Copy{History: firstHistory, NextRecordId: 101, SessionNumber: 3, HasServedAlone: true}, false},
		"tail of a later session":            {secondHistory, &pairpb.Copy{History: firstHistory, NextRecordId: 101, SessionNumber: 4}, false},
		"successor that may be an old image": {afterRestart, &pairpb.Copy{History: firstHistory, NextRecordId: 101, SessionNumber: 3}, false},
		"primary restored from an old image": {firstHistory, &pairpb.Copy{History: secondHistory, NextRecordId: 101}, false},
		"the same, once drained":             {firstHistory, &pairpb.Copy{History: secondHistory, IsDrained: true}, true},
	} {
		require.Equal(t, test.expected, test.primary.mayReplaceCopy(test.copy), name)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	c := &pairpb.Copy{}
	for id := range uint64(2 * maxTimelineCount) {
		c.History = extendHistory(c, id+1, "a", 1)
	}
	require.Len(t, c.History, maxTimelineCount)
	require.False(t, history(c.History).containsCopy(&pairpb.Copy{History: firstHistory}))
}

func TestExactlyOneMemberOutranksTheOther(t *testing.T) {
	histories := []history{nil, firstHistory, secondHistory, {firstTimeline, {Id: 3, Member: "a", Epoch: 1, FirstRecordId: 101}}}
	rapid.Check(t, func(t *rapid.T) {
		drawMember := func(name string) *pairpb.Announcement {
			return &pairpb.Announcement{Member: name, Copy: &pairpb.Copy{
				History: rapid.SampledFrom(histories).Draw(t, "history"), NextRecordId: rapid.Uint64Range(99, 102).Draw(t, "next"),
				SessionNumber: rapid.Uint64Range(2, 3).Draw(t, "session"), Standing: pairpb.Standing(rapid.Int32Range(0, 3).Draw(t, "standing")),
				HasServedAlone: rapid.Bool().Draw(t, "alone"), IsDrained: rapid.Bool().Draw(t, "drained"), IsContinuous: rapid.Bool().Draw(t, "continuous"),
			}}
		}
		a, b := drawMember("a"), drawMember("b")
		require.NotEqual(t, outranks(a, b), outranks(b, a))
		if isSuperset(a.Copy, b.Copy) && !isSuperset(b.Copy, a.Copy) {
			require.True(t, outranks(a, b))
		}
	})
}
