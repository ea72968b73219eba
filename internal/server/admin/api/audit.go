package api

import (
	"cmp"
	"time"
)

// AuditRequest selects the newest audit records of all sites. Every field is optional.
type AuditRequest struct {
	// Path selects a file or everything beneath a directory, and the deletes and moves of the directories above it.
	Path string `json:"path"`
	User string `json:"user"`
	Site string `json:"site"`
	// Action is a comma-separated list.
	Action string `json:"action"`
	// Until is the latest time to select, in RFC 3339.
	Until string `json:"until"`
	Limit string `json:"limit"`
}

// AuditRecord is one line of the audit log.
type AuditRecord struct {
	Time    time.Time `json:"time"`
	User    string    `json:"user"`
	Address string    `json:"address,omitempty"`
	Action  string    `json:"action"`
	Path    string    `json:"path,omitempty"`
	OldPath string    `json:"old_path,omitempty"`
	Detail  string    `json:"detail,omitempty"`
	// Site is set in the result of a search, except in a gap that concerns all sites.
	Site string `json:"site,omitempty"`
}

// ActionGap marks a record whose Detail says which records are missing. Every search selects it.
const ActionGap = "gap"

// AuditActions has every Action of an AuditRecord. A search refuses any other, since an empty result would say that nothing happened.
var AuditActions = []string{
	"create", "write", "set_metadata", "rename", ActionDelete, ActionRestore, ActionMakeDirectory, ActionRestoreDirectory, ActionGap,
	"block_user", "change_settings", "create_snapshot", "dismiss_ransomware_alert", "dismiss_report", "download", "enable_pair", "force_close",
	"pin", "portal_logon", "ransomware_alert", "recover", "reinstate_site", "release_snapshot", "resolve_conflict", "retire_site",
	"set_serving", "set_trace", "unblock_user", "unpin",
}

// DetailSearchEnded is that of a gap whose Time is the Until that continues the search.
const DetailSearchEnded = "earlier records were not searched; continue with this time as until"

// IsGap reports whether r has ActionGap.
func (r AuditRecord) IsGap() bool { return r.Action == ActionGap }

// DescribeSubject returns what r is about.
func (r AuditRecord) DescribeSubject() string {
	if r.OldPath != "" {
		return r.OldPath + " -> " + r.Path
	}
	return cmp.Or(r.Path, r.Detail)
}
