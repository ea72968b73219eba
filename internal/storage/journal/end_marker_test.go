package journal

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

func TestLossOfTheSameFramesFromSegmentAndMirrorIsReported(t *testing.T) {
	for _, lostCount := range []int{0, 1, 3} {
		disk := memdisk.New()
		written, earlierContents := mustOpen(t, disk), map[string][]byte{}
		for _, name := range disk.FileNames() {
			if path.Dir(name) != "." {
				_, earlierContents[name] = readFile(t, disk, name)
			}
		}
		for range lostCount {
			_, err := written.Append(makeRecord("acknowledged"))
			require.NoError(t, err)
			require.NoError(t, written.Sync(t.Context()))
		}
		for name, earlier := range earlierContents {
			file, data := readFile(t, disk, name)
			_, err := file.WriteAt(append(earlier, make([]byte, len(data)-len(earlier))...), 0)
			require.NoError(t, err)
		}
		require.Equal(t, lostCount > 0, len(mustOpen(t, disk).DamagedSegments()) > 0, "lostCount %d", lostCount)
		require.Empty(t, mustOpen(t, disk).DamagedSegments(), "the loss is reported once")
	}
}
