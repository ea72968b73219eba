package s3store

import (
	"strings"

	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
)

// target says what a request does. key is the prefix of a listing, and empty for a request about the bucket.
type target struct {
	operation objectstore.Operation
	key       string
}

// getBudget returns the budget of the requests with the operation of t in its top-level directory of the volume.
// S3 throttles reads and writes separately, and by prefix, so throttled packs or listings must not delay the feed.
func (s *Store) getBudget(t target) *objectstore.Budget {
	class := target{operation: t.operation}
	if key, isInVolume := strings.CutPrefix(t.key, s.config.VolumePrefix); isInVolume {
		class.key = key[:strings.IndexByte(key, '/')+1]
	}
	budget, exists := s.budgets.Load(class)
	if !exists {
		budget, _ = s.budgets.LoadOrStore(class, objectstore.NewBudget(platform.System{}))
	}
	return budget.(*objectstore.Budget)
}
