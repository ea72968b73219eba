package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// browsedFile is a file that site A has saved.
type browsedFile struct {
	name string
	data []byte
}

// saveBrowsedFiles saves fileCount incompressible files in a new directory at site A.
func (c *cluster) saveBrowsedFiles(directory string, fileCount, sizeBytes int) (files []browsedFile) {
	writer := c.gateways[0].getClient("ana")
	require.NoError(c.t, writer.makeDirectory(directory, nil))
	var seed [32]byte
	copy(seed[:], directory)
	random := rand.NewChaCha8(seed)
	for index := range fileCount {
		file := browsedFile{fmt.Sprintf("%s/%03d.jpg", directory, index), make([]byte, sizeBytes)}
		_, _ = random.Read(file.data)
		require.NoError(c.t, writer.write(file.name, file.data))
		files = append(files, file)
	}
	c.waitUntilConverged()
	return files
}

// readPrefixes reads and checks the first prefixBytes of each file, in requests of requestBytes.
func (c client) readPrefixes(t *testing.T, files []browsedFile, prefixBytes, requestBytes int64) {
	t.Helper()
	for _, file := range files {
		require.NoError(t, c.withHandle(file.name, vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			for offset := int64(0); offset < prefixBytes; offset += requestBytes {
				actual, err := c.readRange(handle, offset, requestBytes)
				require.NoError(t, err)
				require.True(t, bytes.Equal(file.data[offset:offset+requestBytes], actual), "%s differs at offset %d", file.name, offset)
			}
			return nil
		}))
	}
}

func TestHeaderReadsDownloadAtMostFourTimesTheirBytes(t *testing.T) {
	for _, test := range []struct{ headerBytes, requestBytes int64 }{{32 << 10, 32 << 10}, {64 << 10, 4 << 10}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				files, g := append(c.saveBrowsedFiles("inline", 20, 900<<10), c.saveBrowsedFiles("packed", 20, 1200<<10)...), c.gateways[1]
				g.getClient("ben").readPrefixes(t, files, test.headerBytes, test.requestBytes)
				c.waitUntilConverged()
				ratio := float64(g.site.Cache.Statistics().FetchedBytes) / float64(int64(len(files))*test.headerBytes)
				t.Logf("downloaded %.2f times the bytes read", ratio)
				require.LessOrEqual(t, ratio, 4.0)
			})
		})
	}
}

func TestCrawlersLeaveTheWorkingSetCached(t *testing.T) {
	const fileBytes = 64 << 10
	for _, test := range []struct{ cachePercent, passCount int }{{20, 1}, {50, 2}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, true)
				g := c.gateways[1]
				workingSet := c.saveBrowsedFiles("work", cacheBytes*test.cachePercent/100/fileBytes, fileBytes)
				archive := c.saveBrowsedFiles("archive", 3*cacheBytes/(4*fileBytes), 4*fileBytes)
				for range test.passCount {
					g.getClient("ben").readPrefixes(t, workingSet, fileBytes, fileBytes)
				}
				for range 2 {
					g.getClient("thumbnailer").readPrefixes(t, archive, fileBytes, fileBytes)
					g.getClient("indexer").readPrefixes(t, archive, 4*fileBytes, fileBytes)
				}
				c.waitUntilConverged()
				evictedCount := 0
				for index := range workingSet {
					missBytes := g.site.Cache.Statistics().MissBytes
					if g.getClient("ben").readPrefixes(t, workingSet[index:index+1], fileBytes, fileBytes); g.site.Cache.Statistics().MissBytes > missBytes {
						evictedCount++
					}
				}
				require.Zero(t, evictedCount, "of %d files", len(workingSet))
			})
		})
	}
}
