package restore

import (
	"fmt"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
)

// writerTableLifetime spreads the cost of listing every handle over many files.
const writerTableLifetime = 50 * time.Millisecond

// writerTable caches who has which file open for writing.
type writerTable struct {
	mu       sync.Mutex
	listTime time.Time
	// users is keyed by folded path.
	users map[string]string
}

// checkNoWriter returns a skipError if a client has filePath open for writing. Its close would replace
// the restored version.
func (j *Job) checkNoWriter(filePath string) error {
	table := &j.writers
	table.mu.Lock()
	defer table.mu.Unlock()
	if j.ListOpenFiles != nil && time.Since(table.listTime) > writerTableLifetime {
		table.users = map[string]string{}
		for _, file := range j.ListOpenFiles() {
			if file.IsWriter {
				table.users[namespace.FoldName(file.Path)] = file.User
			}
		}
		table.listTime = time.Now()
	}
	if user, isOpen := table.users[namespace.FoldName(filePath)]; isOpen {
		return skipError(fmt.Sprintf("%s has it open for writing; see `sitefs open-files`", user))
	}
	return nil
}
