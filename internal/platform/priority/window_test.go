package priority

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
)

func TestWindowServesASaveAndThenAShrinkingBacklogInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const windowBytes, fileBytes = 4 << 20, 1 << 30
		window, admitted := NewWindow(platform.System{}, windowBytes), make(chan string, 1)
		request := func(ctx context.Context, name string) {
			go func() {
				assert.NoError(t, window.Acquire(ctx, windowBytes, windowBytes))
				admitted <- name
			}()
			synctest.Wait()
		}
		var queue Queue[string]
		for index, name := range []string{"first", "second", "third", "unstarted"} {
			queue.Add("ana", fileBytes, time.Unix(int64(index), 0), name)
		}
		for range 3 { // Each job starts with less other work than the one before.
			job := queue.Start()
			request(job.NewContext(t.Context()), job.Value)
			queue.Remove(job)
		}
		request(t.Context(), "save")
		for _, expected := range []string{"first", "save", "second", "third"} {
			require.Equal(t, expected, <-admitted)
			window.Release(windowBytes, 0)
		}
	})
}
