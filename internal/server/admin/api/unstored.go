package api

import "time"

// ListUnstoredFiles also answers for a site whose gateway is lost.
const ListUnstoredFiles Endpoint[SiteRequest, UnstoredFiles] = "GET /api/v1/unstored"

// SiteRequest names a site.
type SiteRequest struct {
	Site string `json:"site"`
}

// UnstoredFiles holds each user's last unstored change of each file.
type UnstoredFiles struct {
	// Time is when the site made the list, or zero if it has made none.
	Time  time.Time       `json:"time,omitzero"`
	Files []PendingChange `json:"files"`
}
