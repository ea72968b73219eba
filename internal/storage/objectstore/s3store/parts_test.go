package s3store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadIsSplitByTheRateOfOneConnection(t *testing.T) {
	const readBytes = 4 << 20
	for bytesPerSecond, expected := range map[int]int64{50 << 20: 1, 5 << 18: 8, 64 << 10: maxReadPartCount} {
		var sizer partSizer
		sizer.addSample(bytesPerSecond, time.Second)
		require.Equal(t, expected, max(sizer.countParts(readBytes), 1), "at %d bytes per second", bytesPerSecond)
	}
}
