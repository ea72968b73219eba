package record

// RetiresSite reports whether batches hold a status that retires the named site.
func RetiresSite(batches []*Batch, site string) bool {
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.Records {
				if status := change.GetSiteStatus(); status.GetIsRetired() && status.Site == site {
					return true
				}
			}
		}
	}
	return false
}
