package openfile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/statecodec"
)

func encodeStream(t testing.TB, stream *Stream) [][]byte {
	sections, _, err := statecodec.Encode(nil, func(c *statecodec.Codec) { stream.Visit(c, func(*any) {}) })
	require.NoError(t, err)
	return sections
}

// listExtents returns the range, session number and counter of each extent of each state of stream.
func listExtents(stream *Stream) (extents [][4]int64) {
	for _, listed := range stream.listStates() {
		for e := range listed.writes.listOverlapping(byterange.From(0)) {
			extents = append(extents, [4]int64{e.Start, e.End, int64(e.id.session.number), int64(e.id.counter)})
		}
	}
	return extents
}

func TestEncodingFollowsEachChangeOfManyExtents(t *testing.T) {
	const fileBytes = 1 << 18
	for seed := range uint64(2) {
		stream, random := NewStream(fileBytes), rand.New(rand.NewPCG(seed, 0))
		stream.Open()
		stream.Open()
		for step := range 3000 {
			switch s, kind, offset := stream.sessions[step/50%2], random.IntN(500), random.Int64N(fileBytes); {
			case kind == 0:
				s.RecordResize(fileBytes - offset/4)
			case kind < 5:
				flushSession(s)
			default:
				r := Range{Start: offset, End: offset + 1 + random.Int64N([]int64{fileBytes / 16, 40}[min(1, kind-5)])}
				s.Read(r)
				s.PrepareWrite(r)
				s.RecordWrite(r)
			}
			if sections := encodeStream(t, stream); step%37 == 0 {
				decoded := &Stream{}
				require.NoError(t, statecodec.Decode(sections, func(c *statecodec.Codec) { decoded.Visit(c, func(*any) {}) }), "seed %d, step %d", seed, step)
				require.True(t, slices.Equal(listExtents(stream), listExtents(decoded)), "seed %d: the decoded extents differ after step %d", seed, step)
			}
		}
		require.Greater(t, len(*stream.sessions[0].view.writes.chunks), 4, "seed %d", seed)
	}
}
