package api

import "time"

// The endpoints of the firm's settings, which the gateway's first volume serves.
const (
	GetSettings     Endpoint[SettingsRequest, Settings]           = "GET /api/v1/settings"
	ChangeSettings  Endpoint[SettingsChange, SettingsResult]      = "POST /api/v1/settings/change"
	RestoreSettings Endpoint[SettingsRestoration, SettingsResult] = "POST /api/v1/settings/restore"
)

// SettingsRequest selects a version. An empty Version selects the one that the answering site applies.
type SettingsRequest struct {
	Version string `json:"version"`
}

// Setting is a share, user, administrator, backup operator or directory policy. It has the fields of settings.Entry.
type Setting struct {
	Kind      string `json:"kind"`
	Name      string `json:"name"`
	IsRemoved bool   `json:"is_removed,omitempty"`
	// Version is the one that last changed the setting, or 0 if that is from the configuration file. A request's is ignored.
	Version uint64 `json:"version"`

	Volume            string `json:"volume,omitempty"`
	Path              string `json:"path,omitempty"`
	ReadOnly          bool   `json:"read_only,omitempty"`
	RequireEncryption bool   `json:"require_encryption,omitempty"`
	HideUnreadable    bool   `json:"hide_unreadable,omitempty"`

	// NTHash is in no response. A request without it keeps the user's password.
	NTHash string   `json:"nt_hash,omitempty"`
	Groups []string `json:"groups,omitempty"`

	ShareModesBetweenOffices bool `json:"share_modes_between_offices,omitempty"`
	CopyAmbiguousSaves       bool `json:"copy_ambiguous_saves,omitempty"`
	BlockRansomware          bool `json:"block_ransomware,omitempty"`
}

// Settings is one version, combined with the answering site's configuration file.
type Settings struct {
	Version uint64 `json:"version"`
	// AppliedVersion is the one that the answering site enforces. NewestVersion is greater if the bucket has one that it does not trust.
	AppliedVersion uint64    `json:"applied_version"`
	NewestVersion  uint64    `json:"newest_version"`
	Entries        []Setting `json:"entries"`
	// Omissions names the entries that the answering site cannot apply, each with the reason.
	Omissions []string `json:"omissions"`
	// Differences lists what a restore of Version would change.
	Differences []string `json:"differences"`
	// History has Version and up to 49 predecessors, newest first.
	History []SettingsSummary `json:"history"`
}

// SettingsSummary says how a version differs from its predecessor.
type SettingsSummary struct {
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"`
	Site    string    `json:"site"`
	Comment string    `json:"comment"`
	Changes []string  `json:"changes"`
}

// SettingsChange replaces or removes Entries, all or none. It fails with status 409 if a version after
// BaseVersion, which is required, has changed one of them.
type SettingsChange struct {
	BaseVersion *uint64   `json:"base_version"`
	Entries     []Setting `json:"entries"`
	Comment     string    `json:"comment"`
}

// SettingsRestoration makes the content of Version current. It fails with status 409 if there is any version
// after BaseVersion. Both are required. Force accepts a bucket whose settings are not trusted.
type SettingsRestoration struct {
	Version     *uint64 `json:"version"`
	BaseVersion *uint64 `json:"base_version"`
	Force       bool    `json:"force"`
	Comment     string  `json:"comment"`
}

// SettingsResult describes a change that the answering site has stored and applied.
type SettingsResult struct {
	Message string `json:"message"`
	Version uint64 `json:"version"`
}
