package admin

import (
	"fmt"
	"time"

	"sitefs/internal/replication/uploader"
)

// throttleWarningLifetime is how long after the last delayed save the status still mentions it.
const throttleWarningLifetime = time.Minute

// listThrottleWarnings says when and why the gateway of site slows writers.
func listThrottleWarnings(site string, throttle uploader.ThrottleStatistics, now time.Time) []string {
	age := now.Sub(throttle.LastDelayTime)
	switch {
	case age > throttleWarningLifetime:
		return nil
	case throttle.SaveInterval == 0:
		return []string{fmt.Sprintf("%s slowed its heaviest writers until %.0f s ago, because its uploads were short of processor time.", site, age.Seconds())}
	}
	return []string{fmt.Sprintf("%s is limiting each device to %.0f saves per second, because its uploads are short of processor time: each waits %d ms to start.",
		site, 1/throttle.SaveInterval.Seconds(), throttle.PlanDelay.Milliseconds())}
}
