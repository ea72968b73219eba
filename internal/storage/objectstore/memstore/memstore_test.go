package memstore_test

import (
	"testing"
	"time"

	"sitefs/internal/storage/objectstore/conformance"
	"sitefs/internal/storage/objectstore/memstore"
)

func TestConformance(t *testing.T) {
	conformance.Run(t, memstore.New(time.Now), conformance.Deviations{})
}
