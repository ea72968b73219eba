package settings

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxNumber is the highest version number that a site can have reported truthfully.
	MaxNumber = 1 << 48
	// maxHistoryLength is the number of summaries in a Version. The version that the last one names has earlier ones.
	maxHistoryLength = 50
	maxSummaryLines  = 20
)

// Reference identifies a version. Two versions have one Number only after a bucket was restored or tampered with.
type Reference struct {
	Number uint64 `json:"number"`
	ID     uint64 `json:"id,string"`
}

func (r Reference) isAfter(other Reference) bool {
	return r.Number > other.Number || r.Number == other.Number && r.ID > other.ID
}

// Summary says who made a version and how it differs from its predecessor.
type Summary struct {
	Reference
	Time    time.Time `json:"time"`
	Site    string    `json:"site"`
	Comment string    `json:"comment,omitempty"`
	Changes []string  `json:"changes"`
}

// Version is the firm's settings after one change. It is immutable. The zero value is version 0, which sets nothing.
type Version struct {
	Reference
	Entries []Entry `json:"entries"`
	// History starts with this version, and goes on with its predecessors.
	History []Summary `json:"history"`
}

// newVersion returns the successor of base.
func newVersion(base *Version, number uint64, entries []Entry, site, comment string) *Version {
	var random [8]byte
	rand.Read(random[:])
	reference := Reference{number, binary.LittleEndian.Uint64(random[:])}
	changes := DescribeChanges(base.Entries, entries)
	if len(changes) > maxSummaryLines {
		changes = append(changes[:maxSummaryLines], fmt.Sprintf("and %d more", len(changes)-maxSummaryLines))
	}
	summary := Summary{Reference: reference, Time: time.Now().UTC(), Site: site, Comment: comment, Changes: changes}
	return &Version{reference, entries, slices.Concat([]Summary{summary}, base.History[:min(len(base.History), maxHistoryLength-1)])}
}

// Includes reports whether reference is in v.History.
func (v *Version) Includes(reference Reference) bool {
	return slices.ContainsFunc(v.History, func(summary Summary) bool { return summary.Reference == reference })
}
