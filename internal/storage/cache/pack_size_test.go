package cache

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheFirstForwardedPacksAreSmall(t *testing.T) {
	isForwarded := true
	c := &Cache{config: Config{PackBytes: 4 << 20, ArePacksForwarded: func() bool { return isForwarded }}}
	assert.EqualValues(t, 1<<20, c.getPackBytes(31, true))
	assert.EqualValues(t, 4<<20, c.getPackBytes(32, true))
	assert.EqualValues(t, 4<<20, c.getPackBytes(0, false), "a backlog")
	isForwarded = false
	assert.EqualValues(t, 4<<20, c.getPackBytes(0, true))
}
