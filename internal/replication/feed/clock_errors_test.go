package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

func TestClockErrorOfTheOnlySiteIsFound(t *testing.T) {
	runCluster(t, func(c *cluster) {
		const offset = 4 * time.Minute
		log := NewLog(platform.System{}, c.store, nil, Tuning{})
		cursor, err := log.FindEnd(c.ctx)
		c.check(err)
		status := &record.SiteStatus{Site: "oslo", Time: time.Now().Add(offset).UnixNano()}
		cursor, _, err = log.Append(c.ctx, cursor, &record.Record{Kind: &record.Record_SiteStatus{SiteStatus: status}})
		c.check(err)
		offsets, err := log.FindClockErrors(c.ctx, cursor.Position, time.Now(), 10*time.Second)
		c.check(err)
		require.Equal(c, offset, offsets["oslo"].Round(time.Minute))
	})
}
