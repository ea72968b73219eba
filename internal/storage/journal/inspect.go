package journal

import (
	"log/slog"

	"sitefs/internal/platform"
)

// ReadNextID returns the ID after the last record that Open would recover from disk, live or not. It changes
// no record that Open would not, and so tells which of two images of one journal is longer.
func ReadNextID(disk platform.Disk) (ID, error) {
	j := &Journal{config: Config{Disk: disk, Directory: DefaultDirectory, Logger: slog.New(slog.DiscardHandler)}}
	defer j.closeFiles()
	r := recovery{Journal: j, hasLostFrames: map[*segment]bool{}}
	if err := j.openSegments(); err != nil {
		return 0, err
	}
	if err := r.scanNewestSegments(); err != nil {
		return 0, err
	}
	if r.discardTornTail(); len(r.frames) == 0 {
		return 1, nil
	}
	return r.frames[len(r.frames)-1].nextID, nil
}
