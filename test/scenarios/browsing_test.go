package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files/fscc"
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

func TestSmallStreamsAreReadWithoutTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		name := c.saveBrowsedFiles("photos", 1, 300<<10)[0].name
		ana, cara, g := c.gateways[0].getClient("ana"), c.gateways[2].getClient("cara"), c.gateways[1]
		expected := map[string][]byte{}
		writeStream := func(writer client, stream string, data []byte) {
			expected[stream] = data
			require.NoError(t, writer.write(name+":"+stream, data))
			c.waitUntilConverged()
		}
		requireStreams := func() {
			t.Helper()
			c.waitUntilConverged()
			for stream, data := range expected {
				actual, err := g.getClient("ben").read(name + ":" + stream)
				require.NoError(t, err)
				require.Equal(t, data, actual, stream)
			}
		}
		writeStream(ana, "AFP_AfpInfo", []byte("first"))
		writeStream(ana, "tags", bytes.Repeat([]byte("t"), 4<<10))
		requireStreams()
		writeStream(cara, "AFP_AfpInfo", []byte("other"))
		requireStreams()
		require.NoError(t, cara.withHandle(name+":tags", vfs.OpenOptions{}, &vfs.DataOptions{Write: true}, func(handle vfs.Handle) error {
			copy(expected["tags"][100:], "patch")
			return cara.writeRange(handle, 100, []byte("patch"))
		}))
		requireStreams()
		require.NoError(t, ana.update(name, []byte("new data")))
		require.NoError(t, ana.rename(name, name+".jpeg"))
		name += ".jpeg"
		requireStreams()
		require.Zero(t, g.site.Cache.Statistics().FetchedBytes)
		require.Zero(t, g.site.Cache.Statistics().HitBytes)

		writeStream(ana, "over the file's limit", bytes.Repeat([]byte("f"), 4<<10))
		writeStream(ana, "AFP_AfpInfo", bytes.Repeat([]byte("s"), 4<<10+1))
		requireStreams()
	})
}

func TestUncachedFilesAreNotOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		for _, sizeBytes := range []int64{1000, 900 << 10, 3 << 20} {
			directory := fmt.Sprint(sizeBytes)
			files, ben := c.saveBrowsedFiles(directory, 1, int(sizeBytes)), c.gateways[1].getClient("ben"+directory)
			isOffline := func(reader client) bool {
				children, err := reader.list(directory)
				require.NoError(t, err)
				return fscc.GetAttributes(&children[0])&fscc.AttributeOffline != 0
			}
			require.False(t, isOffline(c.gateways[0].getClient("ana")))
			require.False(t, isOffline(ben), "a copy job may skip offline files")
			info, err := ben.volume.Stat(ben.identity, files[0].name)
			require.NoError(t, err)
			require.Zero(t, (fscc.GetAttributes(&info)|fscc.SettableAttributes)&fscc.AttributeOffline)
			ben.readPrefixes(t, files, sizeBytes, sizeBytes)
			require.False(t, isOffline(ben))
		}
	})
}
