package collector

import (
	"context"

	"sitefs/internal/replication/retention"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// DefaultAuditRetention equals that of handoff versions, so that a retained version has its records.
const DefaultAuditRetention = retention.DefaultHandoffPeriod

// deleteAuditSegments deletes the versions that a gateway has extended since, and the segments that are past their retention.
func (c *Collector) deleteAuditSegments(ctx context.Context) error {
	return c.deleteObjects(ctx, record.AuditPrefix, func(versions []objectstore.ObjectInfo) []objectstore.ObjectInfo {
		if c.startTime.Sub(versions[0].LastModified) > c.config.AuditRetention {
			return versions
		}
		return versions[1:]
	})
}
