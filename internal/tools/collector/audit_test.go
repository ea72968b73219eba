package collector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
	"sitefs/internal/tools/stored/storedtest"
)

func TestAuditSegmentsStayForTheirOwnRetention(t *testing.T) {
	storedtest.RunTest(t, func(t *testing.T, f fixture) {
		const segmentKey, foreignKey = record.AuditPrefix + "oslo/7000000000000000-0000000000000001-0000000000000002", record.AuditPrefix + "report.pdf"
		for _, key := range []string{segmentKey, segmentKey, foreignKey, foreignKey} {
			_, err := f.Store.Put(t.Context(), key, []byte("body"), objectstore.Condition{})
			require.NoError(t, err)
		}
		config := newConfig(f)
		passRetention()
		requireCounts(f, config, 0, 0, 0)
		require.Len(t, f.ListVersions(segmentKey), 1)
		config.AuditRetention = retentionPeriod
		requireCounts(f, config, 0, 0, 0)
		require.Empty(t, f.ListVersions(segmentKey))
		require.Len(t, f.ListVersions(foreignKey), 2)
	})
}
