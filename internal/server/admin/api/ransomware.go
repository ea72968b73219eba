package api

import (
	"fmt"
	"time"

	"sitefs/internal/server/admin/display"
)

// The endpoints for ransomware alerts.
const (
	ListRansomwareAlerts   Endpoint[Empty, []RansomwareAlert] = "GET /api/v1/ransomware"
	DismissRansomwareAlert Endpoint[IDRequest, Result]        = "POST /api/v1/ransomware/dismiss"
)

// RansomwareCheck is the Check that fails while any site has an undismissed alert.
const RansomwareCheck = "ransomware"

// RansomwareAlert says that an account has replaced many files with what looks like ciphertext.
type RansomwareAlert struct {
	ID      string `json:"id"`
	Site    string `json:"site"`
	User    string `json:"user"`
	Address string `json:"address"`
	// FirstTime is when the first counted file was changed, on the clock of Site. FirstPath is that file.
	FirstTime time.Time `json:"first_time"`
	FirstPath string    `json:"first_path"`
	// FileCount is a lower bound.
	FileCount int64 `json:"file_count"`
	// WasBlocked says that Site has blocked User automatically.
	WasBlocked bool `json:"was_blocked"`
}

// Describe returns a as one sentence, without its period.
func (a RansomwareAlert) Describe() string {
	text := fmt.Sprintf("%q at %s (%s) has encrypted at least %s since %s", a.User, a.Site, a.Address, display.FormatCount(a.FileCount, "file"), display.FormatTime(a.FirstTime))
	if a.WasBlocked {
		text += ", and was blocked"
	}
	return text
}

// FormatRestoreTime returns a value for `sitefs restore --at`. It leaves a minute for files that were too small to count.
func (a RansomwareAlert) FormatRestoreTime() string {
	return a.FirstTime.Add(-time.Minute).UTC().Format(time.RFC3339)
}
