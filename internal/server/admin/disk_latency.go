package admin

import (
	"fmt"
	"time"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/storage/syncprobe"
)

// metricWindow is short, so that the metric follows a change within one scrape.
const metricWindow = 5 * time.Second

func getDiskLatencyCheck(monitor *syncprobe.Monitor) api.Check {
	check, latency := api.Check{Name: "disk_latency"}, monitor.GetLatency(syncprobe.MaxWindow)
	switch {
	case latency.Pending >= syncprobe.MaxWindow:
		check.Detail = fmt.Sprintf("the disk is stalled: a sync in state_directory has been running for %s", latency.Pending.Round(time.Second))
	case latency.Low >= syncprobe.SlowLatency:
		check.Detail = fmt.Sprintf("the disk is slow: a sync in state_directory takes %s, expected less than %s", latency.Median.Round(time.Millisecond), syncprobe.SlowLatency)
	default:
		check.IsHealthy, check.Detail = true, "the disk syncs in time"
	}
	return check
}

func collectDiskLatency(m httpserver.Metrics, monitor *syncprobe.Monitor) {
	latency := monitor.GetLatency(metricWindow)
	m.AddGauge("disk_sync_seconds", "Recent median duration of a small write and sync in state_directory, or that of a longer one in progress.", max(latency.Median, latency.Pending).Seconds())
}
