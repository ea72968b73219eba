package gateway

import (
	"os"
	"runtime/debug"
)

const (
	// baseMemoryBytes is the memory limit of a sequencer or a command, and of a gateway beside its index cache.
	// With the default index.memory it leaves 256 MiB of 2 GiB for what Go does not account.
	baseMemoryBytes = 1280 << 20
	// recordMemoryBytes is the heap for one live journal record, about 900 bytes, with room for garbage.
	recordMemoryBytes = 1280
	// garbagePercent halves the number of collections while the heap is far below the limit.
	garbagePercent = 200
)

// limitMemory tunes the garbage collector, except where GOMEMLIMIT or GOGC is set.
func limitMemory(limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}
