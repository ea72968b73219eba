package replica

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// ListPendingKeys returns the file names that have pending changes.
func (r *Replica) ListPendingKeys() (keys []namespace.Key) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	r.pending.queues.visitAll(func(item keyed[[]*record.Change]) bool {
		keys = append(keys, item.key)
		return true
	})
	return keys
}

// FilterRacing returns those of keys whose pending changes hide a head, live or deleted, that is
// neither their base nor one of them.
func (r *Replica) FilterRacing(keys []namespace.Key) (racing []namespace.Key, err error) {
	for _, key := range keys {
		err := r.Read(func(view *View) error {
			queue := r.pending.queues.get(key)
			entry, err := view.GetEntry(key)
			if err != nil || len(queue) == 0 {
				return err
			}
			if isNewHead(entry, queue) {
				racing = append(racing, key)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return racing, nil
}
