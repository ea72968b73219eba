package files

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyWatchersGetPacedBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watcherCount, saveCount = 2000, 16 // The most that one batch names for so many watchers.
		server := startServers(t, 1)[0]
		writer, reader := newTestClient(t, server, "alice"), newTestClient(t, server, "bob")
		writer.open("project", forDirectory).close()
		roots, results := make([]testFile, watcherCount), make([]<-chan []string, watcherCount)
		for index := range roots {
			roots[index] = reader.open("", forDirectory)
			results[index] = roots[index].watch()
		}
		synctest.Wait()
		startTime := time.Now()
		var expected []string
		for index := range saveCount {
			name := fmt.Sprint(`project\plan`, index)
			writer.save(name, "content")
			expected = append(expected, name, name) // Added, then modified.
		}
		synctest.Wait()
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
		require.Empty(t, results[watcherCount/2], "the saves waited for the watchers")

		time.Sleep(3 * time.Second)
		for index, root := range roots {
			actual := <-results[index]
			if len(actual) < len(expected) {
				actual = append(actual, <-root.watch()...)
			}
			require.Equal(t, expected, actual)
		}

		// The first burst exceeds a batch, and the second the queue.
		for _, nameLength := range []int{1, 200} {
			for index := range 100 + 2*nameLength {
				writer.save(fmt.Sprint(strings.Repeat("n", nameLength), index), "content")
			}
			time.Sleep(3 * time.Second)
			result := roots[watcherCount-1].watch()
			synctest.Wait()
			require.Len(t, result, 1, "the last watcher has not been notified")
			require.Empty(t, <-result, "an overflow names no file")
		}
	})
}
