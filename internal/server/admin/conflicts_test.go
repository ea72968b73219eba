package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

func TestNoticeExpiresAtItsOwnSiteFirst(t *testing.T) {
	const day = 24 * time.Hour
	start := time.Unix(1e9, 0)
	notice := &record.Report{Kind: record.Report_KIND_UNPROVEN_SAVE, Site: "london", Time: start.UnixNano()}
	require.False(t, isExpiredNotice(notice, "london", start.Add(30*day)))
	require.True(t, isExpiredNotice(notice, "london", start.Add(30*day+time.Minute)))
	require.False(t, isExpiredNotice(notice, "paris", start.Add(31*day)))
	require.True(t, isExpiredNotice(notice, "paris", start.Add(31*day+time.Minute)))
	notice.Kind = record.Report_KIND_POSSIBLY_OVERWRITTEN
	require.False(t, isExpiredNotice(notice, "london", start.Add(1000*day)))
}
