package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/replication/uploader"
)

func TestStatusSaysWhenAndWhyWritersAreSlowed(t *testing.T) {
	now := time.Unix(1e9, 0)
	assert.Empty(t, listThrottleWarnings("london", uploader.ThrottleStatistics{}, now))
	throttle := uploader.ThrottleStatistics{SaveInterval: 50 * time.Millisecond, PlanDelay: 80 * time.Millisecond, LastDelayTime: now}
	assert.Equal(t, []string{"london is limiting each device to 20 saves per second, because its uploads are short of processor time: each waits 80 ms to start."},
		listThrottleWarnings("london", throttle, now))
	throttle.SaveInterval = 0
	assert.Equal(t, []string{"london slowed its heaviest writers until 30 s ago, because its uploads were short of processor time."},
		listThrottleWarnings("london", throttle, now.Add(30*time.Second)))
	assert.Empty(t, listThrottleWarnings("london", throttle, now.Add(time.Hour)))
}
