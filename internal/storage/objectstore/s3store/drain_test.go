package s3store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadAllowanceFollowsTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, sizeAllowance = 512 << 10, 8 * time.Second
		var meter uploadMeter
		var uploads []*measuredUpload
		for range 4 {
			uploads = append(uploads, meter.startUpload(sizeBytes))
		}
		require.Equal(t, 4*sizeAllowance, uploads[0].getAllowance(sizeAllowance), "uploads share a link of unknown rate")
		time.Sleep(100 * time.Millisecond)
		for _, upload := range uploads[1:] {
			upload.endUpload(true)
		}
		require.Equal(t, sizeAllowance, uploads[0].getAllowance(sizeAllowance))
		pack := meter.startUpload(maxBufferedBytes)
		require.Equal(t, minDrainAllowance, pack.getAllowance(maxDrainAllowance), "the link is fast")
		meter.forgetRate(pack.sizeBytes)
		require.Equal(t, maxDrainAllowance, pack.getAllowance(maxDrainAllowance), "after a stall it may be slow")
		meter.startUpload(sizeBytes).endUpload(true)
		require.Equal(t, maxDrainAllowance, pack.getAllowance(maxDrainAllowance), "a smaller upload does not end the slow allowance")
	})
}

func TestSmallUploadThatOvertakesPacksDoesNotShortenTheirAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter uploadMeter
		var pack *measuredUpload
		for range 3 {
			pack = meter.startUpload(maxBufferedBytes)
		}
		small := meter.startUpload(minMeasuredBytes)
		time.Sleep(time.Second)
		small.endUpload(true)
		require.Equal(t, maxDrainAllowance, pack.getAllowance(maxDrainAllowance))
	})
}
