package largesave

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedFile takes longer for each later offset, so the requests past its end finish last.
type delayedFile struct {
	content     *bytes.Reader
	activeCount atomic.Int64
}

func (f *delayedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.activeCount.Add(1)
	defer f.activeCount.Add(-1)
	time.Sleep(time.Duration(offset))
	return f.content.ReadAt(buffer, offset)
}

func TestReadAheadWaitsForRequestsPastTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &delayedFile{content: bytes.NewReader(make([]byte, mebibyte+1))}
		reader := &readAhead{file: file}
		data, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Len(t, data, mebibyte+1)
		require.Positive(t, file.activeCount.Load())
		reader.waitForRequests()
		require.Zero(t, file.activeCount.Load())
	})
}
