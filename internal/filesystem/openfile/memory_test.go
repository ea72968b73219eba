package openfile

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/byterange"
)

const pageBytes, pageCount = 4096, 500

// longWorkloads run one turn of a file that stays open. They ignore the effects, so they hold no bytes.
var longWorkloads = map[string]func(stream *Stream, s *Session, random *rand.Rand){
	"log": func(_ *Stream, s *Session, _ *rand.Rand) { appendRow(s) },
	"reopened log": func(stream *Stream, _ *Session, _ *rand.Rand) {
		s, _ := stream.Open()
		appendRow(s)
		s.Close()
	},
	"database": func(_ *Stream, s *Session, random *rand.Rand) {
		s.Lock()
		s.Read(Range{Start: 0, End: pageBytes})
		writePage(s, 0)
		writePage(s, random.Int64N(pageCount)*pageBytes)
		flushSession(s)
	},
}

func writePage(s *Session, offset int64) {
	s.PrepareWrite(Range{Start: offset, End: offset + pageBytes})
	s.RecordWrite(Range{Start: offset, End: offset + pageBytes})
}

func appendRow(s *Session) {
	writePage(s, s.QuerySize())
	flushSession(s)
}

func flushSession(s *Session) {
	flush, _, _ := s.PlanFlush() // Nothing was refused.
	s.ConfirmFlush(flush)
}

// startWorkload returns a stream with writerCount sessions and an idle one, and a function that runs the next turn.
func startWorkload(name string, writerCount int) (*Stream, func()) {
	const turnsPerVersion = 10
	stream, random, turn := NewStream(pageCount*pageBytes), rand.New(rand.NewPCG(1, 1)), 0
	for range writerCount + 1 {
		stream.Open()
	}
	return stream, func() {
		longWorkloads[name](stream, stream.sessions[turn%writerCount], random)
		if turn++; turn%turnsPerVersion == 0 {
			draft := stream.ListDrafts()[0]
			stream.Publish(draft.Content, draft.Placement)
		}
	}
}

func TestMemoryDoesNotGrowWithTheNumberOfTurns(t *testing.T) {
	for name := range longWorkloads {
		stream, runTurn := startWorkload(name, 3)
		for range 20_000 {
			runTurn()
		}
		for _, s := range stream.listStates() {
			assert.Less(t, s.getLength(), 4*minCompactedLength, name)
		}
		for _, s := range stream.sessions {
			assert.LessOrEqual(t, len(s.unread)+len(s.overlaid), byterange.MaxCount, name)
		}
		assert.Zero(t, len(stream.drafts)+len(stream.copies)+len(stream.replaced), name)
	}
}

func TestOneSessionNeedsNoOtherBufferAndOneExtent(t *testing.T) {
	s, _ := NewStream(pageBytes).Open()
	for page := range int64(1000) {
		r := Range{Start: page * pageBytes, End: (page + 1) * pageBytes}
		assert.Empty(t, append(s.PrepareWrite(r), s.RecordWrite(r)...))
		parts, effects := s.Read(r)
		assert.Empty(t, effects)
		assert.Equal(t, []Part{{s.Content(), r}}, parts)
	}
	flush, effects, err := s.PlanFlush()
	assert.NoError(t, err)
	assert.Empty(t, effects)
	assert.Equal(t, s.Content(), flush.Source)
	assert.Equal(t, 1, s.view.writes.byOffset.Len())
}

func BenchmarkSequentialWrite(b *testing.B) {
	s, _ := NewStream(0).Open()
	b.ReportAllocs()
	for b.Loop() {
		writePage(s, s.Size())
	}
}

func BenchmarkTurn(b *testing.B) {
	for _, name := range []string{"log", "reopened log", "database"} {
		for _, writerCount := range []int{1, 2, 16} {
			b.Run(fmt.Sprint(name, "/", writerCount), func(b *testing.B) {
				_, runTurn := startWorkload(name, writerCount)
				b.ReportAllocs()
				for b.Loop() {
					runTurn()
				}
			})
		}
	}
}
