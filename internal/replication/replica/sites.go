package replica

import "sitefs/internal/storage/record"

// ListSites returns the last status of each site in the index.
func (r *Replica) ListSites() ([]*record.SiteStatus, error) { return r.config.Index.ListSites() }
