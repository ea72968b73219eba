package cache

import (
	"bytes"
	"testing"
)

// Chunks that were hashed during the writes must not survive a later change of their bytes.
func TestPrehashedChunksGiveTheHashOfTheFinalBytes(t *testing.T) {
	const sizeBytes, blockBytes = 200_000, 5000
	for name, finalSize := range map[string]int{"whole": sizeBytes, "truncated": 70_001, "inline": 1500, "single chunk": 900} {
		t.Run(name, func(t *testing.T) {
			store, expected := newTestStore(), makeData(1, sizeBytes)
			site := newTestSite(t, store, Config{})
			working := site.NewWorkingCopy(nil)
			defer working.Close()
			requireNoError(t, working.Truncate(t.Context(), sizeBytes))
			for index := range sizeBytes / blockBytes {
				offset := (index ^ 1) * blockBytes // Pipelined writes arrive out of order.
				requireNoError(t, working.WriteAt(t.Context(), expected[offset:][:blockBytes], int64(offset)))
			}
			requireNoError(t, site.tasks.Wait())
			if hashedBytes := working.prehasher.unhashed[0].start; hashedBytes < sizeBytes-site.getWindowBytes(0) {
				t.Fatalf("%d bytes were hashed during the writes, expected all but one window of %d", hashedBytes, sizeBytes)
			}
			for _, offset := range []int{600, 50_000} {
				expected[offset]++
				requireNoError(t, working.WriteAt(t.Context(), expected[offset:][:1], int64(offset)))
			}
			expected = expected[:finalSize]
			requireNoError(t, working.Truncate(t.Context(), int64(finalSize)))
			stored := site.upload(site.seal(working), nil)
			site.assertContent(stored, expected)
			newTestSite(t, store, Config{}).assertContent(stored, expected)

			reference := newTestSite(t, newTestStore(), Config{})
			content := reference.save(nil, expected, 0)
			if hash := reference.restart(content).upload(content, nil).Hash; !bytes.Equal(stored.Hash, hash) {
				t.Fatalf("content hash is %x, expected %x, the hash without prehashing", stored.Hash, hash)
			}
		})
	}
}
