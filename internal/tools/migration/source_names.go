package migration

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
)

// The search for the targets of links finds only the files that exist throughout it. So the ID of each source name is recorded
// before that search, and a name is copied only if it still has that ID.

var errNewFileID = errors.New("it was created or replaced during this run, and may be a link into a closed directory; the next run copies it")

// sourceNameSet holds hashes of pairs of a path and a file ID. It is safe for concurrent use.
type sourceNameSet struct {
	seed   maphash.Seed
	mu     sync.Mutex
	hashes map[uint64]struct{}
}

func (s *sourceNameSet) hashName(path string, fileID uint64) uint64 {
	return maphash.String(s.seed, path) ^ fileID
}

func (s *sourceNameSet) addName(path string, fileID uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hashes[s.hashName(path, fileID)] = struct{}{}
}

func (s *sourceNameSet) hasName(path string, fileID uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, isFound := s.hashes[s.hashName(path, fileID)]
	return isFound
}

// indexSourceNames adds subject and everything beneath it to m.sourceNames. It follows links as the copy does.
func (m *Migration) indexSourceNames(ctx context.Context, subject *item) {
	listed, listing, err := m.listSourceDirectory(ctx, subject)
	if listed.source != nil {
		m.sourceNames.addName(listed.sourcePath, listed.source.FileID)
	}
	// The copy reports each name that is omitted here.
	if err != nil || subject.parent.isWithin(listed.source) {
		return
	}
	var tasks sync.WaitGroup
	for _, entry := range listing.Entries {
		switch child := (&item{parent: listed, entry: entry}); {
		case ctx.Err() != nil || entry.IsLink():
		case entry.IsDirectory():
			m.visitDirectory(&tasks, func() { m.indexSourceNames(ctx, child) })
		default:
			m.sourceNames.addName(child.getSourcePath(), entry.FileID)
		}
	}
	tasks.Wait()
}
