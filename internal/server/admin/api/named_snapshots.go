package api

import (
	"strings"
	"time"
)

// The endpoints for named snapshots.
const (
	ListSnapshots   Endpoint[PathRequest, []Snapshot]         = "GET /api/v1/snapshots"
	CreateSnapshot  Endpoint[CreateSnapshotRequest, Snapshot] = "POST /api/v1/snapshots/create"
	ReleaseSnapshot Endpoint[IDRequest, Result]               = "POST /api/v1/snapshots/release"
)

// The limits of CreateSnapshotRequest.TimeoutSeconds. The client's own timeout covers the maximum.
const (
	DefaultSnapshotTimeout = 20 * time.Second
	MaxSnapshotTimeout     = 90 * time.Second
)

// CreateSnapshotRequest asks for a named snapshot of the directory at Path.
type CreateSnapshotRequest struct {
	Path string `json:"path"`
	Name string `json:"name"`
	// TimeoutSeconds bounds the wait for the unstored saves of all sites. 0 means DefaultSnapshotTimeout.
	TimeoutSeconds float64 `json:"timeout_seconds"`
	// AllowsIncomplete makes the snapshot after that time. Otherwise the request fails with status 424.
	AllowsIncomplete bool `json:"allow_incomplete"`
}

// Snapshot describes a named snapshot.
type Snapshot struct {
	ID   string    `json:"id"`
	Name string    `json:"name"`
	Time time.Time `json:"time"`
	User string    `json:"user"`
	Site string    `json:"site"`
	// Path is that of the directory at Time.
	Path string `json:"path"`
	// Location is where clients open the snapshot now. It follows renames and deletes of the directory.
	Location string `json:"location"`
	// UnconfirmedSites lists the sites whose saves from before Time may be missing.
	UnconfirmedSites []string `json:"unconfirmed_sites"`
}

// DescribeGap returns a sentence about UnconfirmedSites, or "" if the snapshot is complete.
func (s Snapshot) DescribeGap() string {
	if len(s.UnconfirmedSites) == 0 {
		return ""
	}
	return "It may lack saves made at " + strings.Join(s.UnconfirmedSites, ", ") + "."
}

// DescribeCreation returns the message for the administrator who has made s.
func (s Snapshot) DescribeCreation() string {
	return strings.TrimSpace("Made snapshot " + s.ID + " at /" + s.Location + ". " + s.DescribeGap())
}
