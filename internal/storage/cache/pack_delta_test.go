package cache

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// linkStore records what a relay would receive for each pack.
type linkStore struct {
	objectstore.Store
	mu     sync.Mutex
	bodies map[string][]byte
}

func (s *linkStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	s.mu.Lock()
	if s.bodies[key] = objectstore.GetPackDelta(ctx); s.bodies[key] == nil {
		s.bodies[key] = body
	}
	s.mu.Unlock()
	return s.Store.Put(ctx, key, body, condition)
}

// newDeltaSites returns a writer and a reader with the format's chunk size.
func newDeltaSites(t *testing.T) (writer, reader *testSite, link *linkStore) {
	store := newTestStore()
	link = &linkStore{Store: store.Store, bodies: map[string][]byte{}}
	store.Store = link
	open := func() *testSite {
		site := openTestSite(t, store, Config{CanSendDeltas: func() bool { return true }, MinFreeBytes: 16 << 10}, memdisk.New(), kv.NewMemory())
		site.FinishRecovery()
		return site
	}
	return open(), open(), link
}

// uploadAndPush stores content, passes each pack to receive as it crossed the link, and returns their total size.
func (s *linkStore) uploadAndPush(writer *testSite, content, base *record.Content, receive func([]byte, []*record.Chunk)) (stored *record.Content, sentBytes int) {
	var packs [][]*record.Chunk
	ctx := WithPackObserver(writer.t.Context(), func(_ context.Context, chunks []*record.Chunk, _ int64, _ bool) { packs = append(packs, chunks) })
	_, _, err := writer.Prepare(ctx, content, base, nil)
	require.NoError(writer.t, err)
	for _, chunks := range packs {
		body := s.bodies[record.FormatPackKey(chunks[0].PackId)]
		receive(body, chunks)
		sentBytes += len(body)
	}
	return writer.upload(content, base), sentBytes
}

func generateModelLines(random *rand.Rand, lineCount int) (lines [][]byte) {
	for number := range lineCount {
		lines = append(lines, fmt.Appendf(nil, "#%d= IFCCARTESIANPOINT((%.4f,%.4f,%d.));\n", number, 1000*random.Float64(), 1000*random.Float64(), random.IntN(40)))
	}
	return lines
}

func TestEditsOfALargeFileCrossTheLinksAsDeltas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	lines, otherLines := generateModelLines(random, 80_000), generateModelLines(random, 80_000)
	text, binary := bytes.Join(lines, nil), makeData(1, 4<<20)
	for index := 0; index < len(lines); index += 100 {
		lines[index] = otherLines[index]
	}
	patched := slices.Clone(binary)
	for index := range 16 {
		copy(patched[index*(256<<10):], makeData(uint64(2+index), 4096))
	}
	for name, c := range map[string]struct {
		original, edited []byte
		maxSentBytes     int
	}{
		"scattered lines":                 {text, bytes.Join(lines, nil), 25_000},
		"scattered lines after a removal": {text, bytes.Join(slices.Concat(lines[:20_000], lines[26_000:]), nil), 70_000},
		"patched pages":                   {binary, patched, 17 * 4096 * 11 / 10},
		"pages after a long insertion":    {binary, slices.Concat(makeData(99, 700_000), patched), 1_100_000},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader, link := newDeltaSites(t)
			base := writer.publish(c.original)
			require.NoError(t, reader.Fetch(t.Context(), base))
			stored, sentBytes := link.uploadAndPush(writer, writer.save(nil, c.edited, 0), base, func(body []byte, chunks []*record.Chunk) {
				require.NoError(t, reader.AcceptPack(body, chunks))
			})
			t.Log(sentBytes, "bytes sent")
			require.Less(t, sentBytes, c.maxSentBytes)
			_, err := reader.loadView(t.Context(), stored)
			require.NoError(t, err)
			require.True(t, reader.IsCached(stored))
			reader.assertContent(stored, c.edited)
		})
	}
}

func TestVersionThatCrossedAsADeltaNeedsNoBase(t *testing.T) {
	writer, reader, link := newDeltaSites(t)
	edited := makeData(1, 2<<20)
	base := writer.publish(edited)
	for offset := 0; offset < len(edited); offset += 10_000 {
		edited[offset]++
	}
	stored, _ := link.uploadAndPush(writer, writer.save(nil, edited, 0), base, func(body []byte, chunks []*record.Chunk) {
		require.ErrorIs(t, reader.AcceptPack(body, chunks), packdelta.ErrBaseMissing)
	})
	require.False(t, haveCommonPack(writer.findView(base).manifest, writer.findView(stored).manifest))
	reader.assertContent(stored, edited)
	require.Less(t, reader.Statistics().FetchedBytes, stored.Size*11/10)
}

func TestUnrelatedDataIsRarelyComparedWithItsBase(t *testing.T) {
	writer, _, _ := newDeltaSites(t)
	d := differ{cache: writer.Cache}
	d.addBases(writer.findView(writer.publish(makeData(1, 2<<20))))
	data := makeData(2, 4096)
	for index := range int64(1000) {
		d.addChunk(&pack{}, piece{chunk: &record.Chunk{Size: 4096}, offset: index * 4096, data: data})
	}
	require.Equal(t, 7, d.missCount)
}

// BenchmarkPrepareWithDeltas prepares a version that replaces a base of its size.
func BenchmarkPrepareWithDeltas(b *testing.B) {
	lines, otherLines := generateModelLines(rand.New(rand.NewPCG(1, 1)), 400_000), generateModelLines(rand.New(rand.NewPCG(2, 2)), 400_000)
	text, otherText := bytes.Join(lines, nil), bytes.Join(otherLines, nil)
	for index := 0; index < len(lines); index += 100 {
		lines[index] = otherLines[index]
	}
	for _, c := range []struct {
		name         string
		base, edited []byte
	}{
		{"unrelated2MiB", makeData(1, 2<<20), makeData(2, 2<<20)},
		{"unrelated20MiB", makeData(1, 20<<20), makeData(2, 20<<20)},
		{"unrelatedText", text, otherText},
		{"scatteredText", text, bytes.Join(lines, nil)},
	} {
		for _, isEnabled := range []bool{false, true} {
			b.Run(fmt.Sprint(c.name, "/", isEnabled), func(b *testing.B) {
				site := openBenchmarkCache(b)
				base := storeContent(b, site, saveDurably(b, site, c.base))
				site.config.CanSendDeltas = func() bool { return isEnabled }
				defer reportProcessorTime(b)()
				for range b.N {
					edited := saveDurably(b, site, c.edited)
					_, _, err := site.Prepare(b.Context(), edited, base, nil)
					requireNoError(b, err)
					site.Release(edited)
				}
			})
		}
	}
}
