package store_test

import (
	"slices"
	"testing"

	"sitefs/internal/storage/objectstore/conformance"
	"sitefs/testbed/store/storetest"
)

func TestConformance(t *testing.T) {
	for name, options := range map[string]storetest.Options{"OneNode": {}, "TLS": {UseTLS: true}, "ThreeNodes": {NodeCount: 3}} {
		t.Run(name, func(t *testing.T) {
			config := storetest.Start(t, options).Config
			slices.Reverse(config.Endpoints) // The last node is usually a follower.
			conformance.Run(t, storetest.NewClient(t, config), conformance.Deviations{})
		})
	}
}
