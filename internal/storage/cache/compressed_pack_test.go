package cache

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

func TestCompressedPackIsCachedInBoundedParts(t *testing.T) {
	site := newTestSite(t, newTestStore(), Config{})
	compressed, decodedBytes := site.newPack(0), int64(0)
	for index := range 200 {
		data := fmt.Append(bytes.Repeat([]byte{0xff}, 4096), index)
		hash := sha256.Sum256(data)
		compressed.addChunk(&record.Chunk{Hash: hash[:], Size: int64(len(data))}, data)
		decodedBytes += int64(len(data))
	}
	var writeCount int64
	site.disk.SetHook(func(operation memdisk.Operation, name string) error {
		if operation == memdisk.OperationWrite && strings.HasPrefix(name, "cache/") {
			writeCount++
		}
		return nil
	})
	require.NoError(t, site.AcceptPack(compressed.body, compressed.chunks))
	require.Less(t, decodedBytes/writeCount, 5*site.config.PackBytes)
	for _, chunk := range compressed.chunks {
		require.True(t, site.items.Contains(slab.Key(chunk.Hash)))
	}
}
