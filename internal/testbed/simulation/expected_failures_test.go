package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each seed shows an open bug. A change of the product can shift its schedule: if the bug is not fixed, find another seed.
func TestExpectedFailuresStillFail(t *testing.T) {
	for expected, options := range map[string]Options{
		"P3: a pending save":     {Seed: 200022170},
		"needless conflict copy": {Seed: 60008859, HasPairs: true},
	} {
		_, err := Run(options)
		assert.ErrorContains(t, err, expected, "seed %d", options.Seed)
	}
}
