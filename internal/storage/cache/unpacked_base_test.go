package cache

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

func (s *testSite) adopt(data []byte) *record.Content {
	version, err := s.store.Put(s.t.Context(), "plain", data, objectstore.Condition{})
	require.NoError(s.t, err)
	return &record.Content{Size: int64(len(data)), Hash: []byte("etag"), Location: &record.Location{Key: "plain", VersionId: version.VersionID, IsAdopted: true}}
}

func TestFirstEditOfAnImportedOrSmallFileCrossesTheLinksAsDeltas(t *testing.T) {
	const mebibyte = 1 << 20
	large, added := makeData(1, 8*mebibyte), makeData(2, mebibyte)
	for name, c := range map[string]struct {
		original, edited []byte
		isImported       bool
		maxSentBytes     int
	}{
		"growth":             {large[:1_040_000], slices.Concat(large[:500_000], added[:20_000], large[500_000:1_040_000]), false, 25_000},
		"imported growth":    {large[:1_040_000], slices.Concat(added[:20_000], large[:1_040_000]), true, 25_000},
		"imported overwrite": {large, slices.Concat(large[:mebibyte], added, large[2*mebibyte:]), true, 1_300_000},
		"imported insertion": {large, slices.Concat(large[:mebibyte], added, large[mebibyte:]), true, 1_300_000},
		"imported removal":   {large, slices.Concat(large[:mebibyte], large[3*mebibyte:]), true, 300_000},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader, link := newDeltaSites(t)
			base := writer.adopt(c.original)
			if !c.isImported {
				base = writer.publish(c.original)
			}
			require.NoError(t, writer.Fetch(t.Context(), base))
			require.NoError(t, reader.Fetch(t.Context(), base))
			stored, sentBytes := link.uploadAndPush(writer, writer.save(nil, c.edited, 0), base, func(body []byte, chunks []*record.Chunk) {
				require.NoError(t, reader.AcceptPack(body, chunks))
			})
			require.Less(t, sentBytes, c.maxSentBytes)
			newTestSite(t, writer.store, Config{}).assertContent(stored, c.edited)
		})
	}
}
