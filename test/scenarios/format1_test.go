package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/feed/feedpb"
	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/objectstore/memstore"
	"sitefs/internal/record"
)

// TestFormat1Scenarios runs upgraded gateways on a volume that an absent office keeps at format version 1.
func TestFormat1Scenarios(t *testing.T) {
	runScenarios(t, "testdata/format1/*.txt", func(t *testing.T, hasSequencer bool) *cluster {
		bucket := memstore.New(time.Now)
		putRecord := func(key string, message proto.Message) {
			_, err := bucket.Put(t.Context(), bucketPrefix+key, record.Encode(message), objectstore.Condition{})
			require.NoError(t, err)
		}
		putRecord("volume", &feedpb.Volume{FormatVersion: namespace.FormatVersion1, Id: 1})
		putRecord(record.AcknowledgementPrefix+"outdated/1", &record.Acknowledgement{})
		c := startClusterOn(t, bucket, hasSequencer)
		t.Cleanup(func() { require.EqualValues(t, namespace.FormatVersion1, c.gateways[0].site.Index.FormatVersion()) })
		return c
	})
}
