package admin

import (
	"sitefs/internal/replication/relay"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/storage/objectstore"
)

// ListenForSequencer returns a server of the health check, metrics and profiler of a sequencer or relay.
func ListenForSequencer(config httpserver.Config, server *relay.Server) (*httpserver.Server, error) {
	sequencer := server.Sequencer
	config.ListFailedChecks = func() []string {
		if sequencer == nil || sequencer.Statistics().IsHealthy {
			return nil
		}
		return []string{"store"}
	}
	config.CollectMetrics = func(m httpserver.Metrics) {
		counts := server.Counter.Counts()
		gets, puts := counts[objectstore.OperationGet], counts[objectstore.OperationPut]
		m.AddCounter("relay_requests", "Store requests made for gateways.", float64(gets.RequestCount+puts.RequestCount))
		m.AddCounter("relay_read_bytes", "Content read for gateways.", float64(gets.BodyBytes))
		m.AddCounter("relay_written_bytes", "Packs written for gateways.", float64(puts.BodyBytes))
		m.AddCounter("relay_pushed_bytes", "Packs pushed to gateways.", float64(server.PushedBytes.Load()))
		if sequencer == nil {
			return
		}
		s := sequencer.Statistics()
		m.AddBoolean("sequencer_healthy", "Whether the sequencer can append to the feed.", s.IsHealthy)
		m.AddGauge("sequencer_position", "Last feed sequence.", float64(s.Position))
		m.AddGauge("sequencer_sessions", "Connected gateways.", float64(s.SessionCount))
		m.AddGauge("sequencer_subscribers", "Gateways that follow this sequencer.", float64(s.SubscriberCount))
		m.AddGauge("sequencer_queued_bytes", "Records that wait for an append.", float64(s.QueuedBytes))
		m.AddGauge("sequencer_store_latency_seconds", "Recent latency of store requests.", s.StoreLatency.Seconds())
		m.AddCounter("sequencer_appends", "Batches appended.", float64(s.AppendCount))
		m.AddCounter("sequencer_lost_appends", "Appends that lost to another writer.", float64(s.LostAppendCount))
		m.AddCounter("sequencer_puts", "Entry puts made for gateways.", float64(s.PutCount))
		m.AddCounter("sequencer_failed_commits", "Entry puts handed back to their gateway.", float64(s.FailedCommitCount))
		m.AddCounter("sequencer_swept_submissions", "Submissions taken from the inbox.", float64(s.SweptSubmissionCount))
		m.AddCounter("sequencer_pushed_objects", "Entry objects pushed to gateways.", float64(s.PushedObjectCount))
		m.AddCounter("sequencer_pushed_bytes", "Size of the pushed entry objects.", float64(s.PushedBytes))
		m.AddCounter("sequencer_dropped_pushes", "Pushes dropped for slow gateways.", float64(s.DroppedPushCount))
		m.AddCounter("sequencer_hedged_requests", "Store requests repeated because they were slow.", float64(s.HedgeCount))
	}
	return httpserver.Listen(config)
}
