package vfs

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/openfile"
)

func TestExclusionGuardsWrite(t *testing.T) {
	const start, end = 10, 20
	now := time.Now()
	old := now.Add(-openfile.HiddenTimeout)
	for name, test := range map[string]struct {
		exclusion            exclusion
		isByHolder, expected bool
	}{
		"old share mode":              {exclusion{isShareMode: true, useTime: old}, false, true},
		"recent lock elsewhere":       {exclusion{offset: 1 << 30, length: 1, useTime: now}, true, true},
		"another client's lock":       {exclusion{offset: 1 << 30, length: 1, useTime: now}, false, false},
		"old lock before the write":   {exclusion{length: start, useTime: old}, true, false},
		"old lock after the write":    {exclusion{offset: end, length: 1, useTime: old}, true, false},
		"old lock on the last byte":   {exclusion{offset: end - 1, length: 1, useTime: old}, true, true},
		"old lock to the last offset": {exclusion{offset: 1, length: math.MaxUint64, useTime: old}, true, true},
	} {
		assert.Equal(t, test.expected, test.exclusion.guardsWrite(start, end, test.isByHolder, now), name)
	}
}
