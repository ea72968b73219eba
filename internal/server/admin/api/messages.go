package api

import "time"

// The endpoints. Paths in requests are relative to the volume's root, with either kind of slash.
const (
	GetStatus            Endpoint[Empty, Status]                 = "GET /api/v1/status"
	GetSeries            Endpoint[Empty, []Sample]               = "GET /api/v1/series"
	GetPathStatus        Endpoint[PathRequest, PathStatus]       = "GET /api/v1/path"
	GetTransfers         Endpoint[Empty, Transfers]              = "GET /api/v1/transfers"
	ListOpenFiles        Endpoint[Empty, []OpenFile]             = "GET /api/v1/open-files"
	CloseOpenFile        Endpoint[IDRequest, Result]             = "POST /api/v1/open-files/close"
	SetTrace             Endpoint[SwitchRequest, Result]         = "POST /api/v1/trace"
	SearchAuditLog       Endpoint[AuditRequest, []AuditRecord]   = "GET /api/v1/audit"
	ListConflicts        Endpoint[Empty, []Conflict]             = "GET /api/v1/conflicts"
	ListAuxiliaryNotices Endpoint[Empty, []Conflict]             = "GET /api/v1/conflicts/auxiliary"
	ResolveConflict      Endpoint[ResolveRequest, Result]        = "POST /api/v1/conflicts/resolve"
	DismissReport        Endpoint[DismissRequest, Result]        = "POST /api/v1/conflicts/dismiss"
	RecoverReport        Endpoint[IDRequest, Result]             = "POST /api/v1/conflicts/recover"
	ListVersions         Endpoint[PathRequest, []Version]        = "GET /api/v1/versions"
	Restore              Endpoint[RestoreRequest, RestoreUpdate] = "POST /api/v1/restore"
	ListPins             Endpoint[Empty, []Pin]                  = "GET /api/v1/pins"
	AddPin               Endpoint[PathRequest, Result]           = "POST /api/v1/pins/add"
	RemovePin            Endpoint[PathRequest, Result]           = "POST /api/v1/pins/remove"
	SetServing           Endpoint[SwitchRequest, Result]         = "POST /api/v1/serving"
	RetireSite           Endpoint[RetireRequest, Result]         = "POST /api/v1/sites/retire"
	ReinstateSite        Endpoint[SiteRequest, Result]           = "POST /api/v1/sites/reinstate"
)

// PathRequest names a file or directory.
type PathRequest struct {
	Path string `json:"path"`
}

// IDRequest names an item of a list.
type IDRequest struct {
	ID string `json:"id"`
}

// SwitchRequest turns something on or off. Enabled is required.
type SwitchRequest struct {
	Enabled *bool `json:"enabled"`
}

// Result describes a completed change.
type Result struct {
	Message string `json:"message"`
	Path    string `json:"path,omitempty"`
}

// Status describes all sites as one gateway knows them.
type Status struct {
	// Link is that of the answering site.
	Link Link `json:"link"`
	// Site is the answering site.
	Site   string  `json:"site"`
	Checks []Check `json:"checks"`
	Sites  []Site  `json:"sites"`
	// ConflictCount counts conflict copies and the reports that need action.
	ConflictCount int `json:"conflict_count"`
	// Warnings lists the Revit central models that two sites wrote in the last day, and the gateways to upgrade.
	Warnings      []string `json:"warnings"`
	FormatVersion uint32   `json:"format_version"`
	// Pair is nil for a single gateway. A member that is not serving has no Sites.
	Pair *PairStatus `json:"pair,omitempty"`
	// Prefetch is that of the answering site.
	Prefetch Prefetch `json:"prefetch"`
}

// Prefetch counts the content that reads have predicted since the gateway started.
type Prefetch struct {
	PrefetchedBytes int64 `json:"prefetched_bytes"`
	UsedBytes       int64 `json:"used_bytes"`
	WastedBytes     int64 `json:"wasted_bytes"`
}

// Check is one health check of the answering site.
type Check struct {
	Name      string `json:"name"`
	IsHealthy bool   `json:"is_healthy"`
	Detail    string `json:"detail"`
}

// SiteNameCheck is the Check that fails while another running gateway has the answering site's name.
const SiteNameCheck = "site_name"

// Values of Site.State. A site is unknown until the answering gateway has followed the feed for
// long enough to have heard from it.
const (
	SiteConnected    = "connected"
	SiteDisconnected = "disconnected"
	SiteUnknown      = "unknown"
	SiteRetired      = "retired"
)

// Site holds a site's last report. Only those of the answering site are current.
type Site struct {
	Name    string `json:"name"`
	State   string `json:"state"`
	Release string `json:"release"`
	// ReportTime is on the site's own clock.
	ReportTime              time.Time `json:"report_time"`
	Position                uint64    `json:"position"`
	FeedLagSeconds          float64   `json:"feed_lag_seconds"`
	ClockOffsetSeconds      float64   `json:"clock_offset_seconds"`
	PendingCount            int64     `json:"pending_count"`
	PendingBytes            int64     `json:"pending_bytes"`
	OldestPendingAgeSeconds float64   `json:"oldest_pending_age_seconds"`
	JournalBytes            int64     `json:"journal_bytes"`
	MaxJournalBytes         int64     `json:"max_journal_bytes"`
	CacheBytes              int64     `json:"cache_bytes"`
	MaxCacheBytes           int64     `json:"max_cache_bytes"`
	UploadBytesPerSecond    int64     `json:"upload_bytes_per_second"`
	DownloadBytesPerSecond  int64     `json:"download_bytes_per_second"`
	SessionCount            int64     `json:"session_count"`
	SaveToVisibleP99Seconds float64   `json:"save_to_visible_p99_seconds"`
	SupportedFormatVersion  uint32    `json:"supported_format_version"`
	// HasDifferentDigest means that its state differs from the answering site's at the same position.
	HasDifferentDigest bool     `json:"has_different_digest"`
	FailedChecks       []string `json:"failed_checks"`
	// IsReportCurrent is false if the figures above may no longer describe the site, whose backlog is then unknown.
	IsReportCurrent bool `json:"is_report_current"`
	IsFeedLagKnown  bool `json:"is_feed_lag_known"`
	// ReportAgeSeconds is on the answering site's clock. It is valid if IsReportCurrent is set.
	ReportAgeSeconds float64 `json:"report_age_seconds"`
	// HasSeveralGateways means that more than one running gateway uses Name.
	HasSeveralGateways bool `json:"has_several_gateways"`
	// Protection is one of the Protection constants. ServingMember is empty for a single gateway.
	Protection    string `json:"protection"`
	ServingMember string `json:"serving_member,omitempty"`
}

// Sample describes the interval that ends at Time.
type Sample struct {
	Time time.Time `json:"time"`
	// ArrivalCount is the number of other sites' saves behind the two quantiles.
	ArrivalCount            int     `json:"arrival_count"`
	SaveToVisibleP50Seconds float64 `json:"save_to_visible_p50_seconds"`
	SaveToVisibleP99Seconds float64 `json:"save_to_visible_p99_seconds"`
	OldestPendingAgeSeconds float64 `json:"oldest_pending_age_seconds"`
	UploadBytesPerSecond    int64   `json:"upload_bytes_per_second"`
	DownloadBytesPerSecond  int64   `json:"download_bytes_per_second"`
}

// Version is one save or delete.
type Version struct {
	ID        string    `json:"id"`
	Time      time.Time `json:"time"`
	User      string    `json:"user"`
	Site      string    `json:"site"`
	Size      int64     `json:"size"`
	IsDeleted bool      `json:"is_deleted"`
	// Author and AuthorSite say who wrote the content. They differ from User and Site if somebody else has renamed or
	// tagged the file, or resolved its conflict.
	Author     string `json:"author"`
	AuthorSite string `json:"author_site"`
	// AuthorTime is when Author saved the content.
	AuthorTime time.Time `json:"-"`
	// RenamedTo is set with IsDeleted if the file has moved to that path.
	RenamedTo string `json:"renamed_to,omitempty"`
	// IsPending means that the version exists only on the answering gateway.
	IsPending bool `json:"is_pending"`

	// Only ListVersions sets the remaining fields.

	// IsRetained means that another author replaced or deleted the version, so it outlives the retention period.
	IsRetained bool `json:"is_retained"`
	// IsPossiblyOverwritten means that whoever replaced it may not have seen it.
	IsPossiblyOverwritten bool `json:"is_possibly_overwritten"`
	// RestoreTime is Time as it should be shown: a restore to this text selects the version.
	RestoreTime string `json:"restore_time,omitempty"`
	// FormerPath is set if the version was saved before the file was renamed or moved.
	FormerPath string `json:"former_path,omitempty"`
}

// PathStatus says how far the last change of a path has come.
type PathStatus struct {
	Path        string `json:"path"`
	IsDirectory bool   `json:"is_directory"`
	// PendingCount counts the answering site's unstored changes at or beneath Path.
	PendingCount int  `json:"pending_count"`
	IsStored     bool `json:"is_stored"`
	// Editors have a file at or beneath Path open for editing, at any site.
	Editors []Editor `json:"editors"`
	// The other fields are set for files only. A site confirms with its next report.
	Version          *Version `json:"version,omitempty"`
	IsCached         bool     `json:"is_cached"`
	SeenBy           []string `json:"seen_by"`
	UnconfirmedSites []string `json:"unconfirmed_sites"`
	// Conflicts holds the unresolved conflict copies and the reports of the file. Each may stand for a save that Version lacks.
	Conflicts []Conflict `json:"conflicts"`
}

// Transfers describes the answering site's traffic and backlog.
type Transfers struct {
	UploadBytesPerSecond   int64 `json:"upload_bytes_per_second"`
	DownloadBytesPerSecond int64 `json:"download_bytes_per_second"`
	IsStoreReachable       bool  `json:"is_store_reachable"`
	PendingCount           int64 `json:"pending_count"`
	PendingBytes           int64 `json:"pending_bytes"`
	// DraftCount is the part of PendingCount that is flushed data of open files. OldestFlushAgeSeconds is
	// the age of the oldest such flush that is not stored even as a draft, or that has a closed append, or 0.
	DraftCount            int64   `json:"draft_count"`
	OldestFlushAgeSeconds float64 `json:"oldest_flush_age_seconds"`
	// WriterCount counts files that are open for writing, and CutOffSaveCount the cut-off saves that
	// only this gateway holds. Neither is part of the backlog.
	WriterCount     int `json:"writer_count"`
	CutOffSaveCount int `json:"cut_off_save_count"`
	// OldestChangeID and NewestChangeID bound the pending changes, whose IDs rise in order of acknowledgement.
	OldestChangeID uint64 `json:"oldest_change_id"`
	NewestChangeID uint64 `json:"newest_change_id"`
	// Oldest holds up to 100 pending changes.
	Oldest []PendingChange `json:"oldest"`
}

// PendingChange is an acknowledged change that is not stored yet.
type PendingChange struct {
	Path       string  `json:"path"`
	Kind       string  `json:"kind"`
	User       string  `json:"user"`
	Size       int64   `json:"size"`
	AgeSeconds float64 `json:"age_seconds"`
	// OmittedCount, if set, means that the change stands for this many further files of User.
	OmittedCount int64 `json:"omitted_count,omitempty"`
}

// OpenFile is an SMB handle.
type OpenFile struct {
	ID             string    `json:"id"`
	Path           string    `json:"path"`
	User           string    `json:"user"`
	Address        string    `json:"address"`
	IsWriter       bool      `json:"is_writer"`
	LockCount      int       `json:"lock_count"`
	OpenTime       time.Time `json:"open_time"`
	IsDisconnected bool      `json:"is_disconnected"`
}

// AuditRequest selects the newest audit records. Every field is optional.
type AuditRequest struct {
	// Path selects a file or everything beneath a directory.
	Path  string `json:"path"`
	User  string `json:"user"`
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
}

// Values of Conflict.Kind.
const (
	KindConflictCopy        = "conflict_copy"
	KindVoidRename          = "void_rename"
	KindPossiblyOverwritten = "possibly_overwritten"
	KindDraft               = "draft"
	KindCutOffSave          = "cut_off_save"
	KindDamagedSave         = "damaged_save"
	KindDamagedContent      = "damaged_content"
	KindAccessConflict      = "access_conflict"
	KindDamagedState        = "damaged_state"
	KindLostChange          = "lost_change"
	KindReplacedStream      = "replaced_stream"
	// KindPossiblyInterrupted is a delete just before its gateway stopped.
	KindPossiblyInterrupted = "possibly_interrupted_save"
	// KindReplacedAuxiliary and KindUnprovenSave are only in the result of ListAuxiliaryNotices.
	KindReplacedAuxiliary = "replaced_auxiliary_file"
	KindUnprovenSave      = "unproven_save"
)

// Conflict is a conflict copy or a report that waits for an administrator.
type Conflict struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	Path string `json:"path"`
	// Time, User and Site describe the save that the copy holds, or the reported operation.
	Time time.Time `json:"time"`
	User string    `json:"user"`
	Site string    `json:"site"`
	Size int64     `json:"size,omitempty"`
	// CopyPath and Original, the current version at Path, are set for a conflict copy. Path follows the original's renames.
	CopyPath string   `json:"copy_path,omitempty"`
	Original *Version `json:"original,omitempty"`
	// CopyVersionID is the ID of the version at CopyPath that the other fields describe.
	CopyVersionID string `json:"-"`
	// IsPathReused means that the original is gone and Path holds another file. Original is then unset.
	IsPathReused bool   `json:"is_path_reused,omitempty"`
	Detail       string `json:"detail,omitempty"`
	// IsRecoverable means that the answering gateway can turn the report into a file.
	IsRecoverable bool `json:"is_recoverable"`
	// IsNotice means that no edit is known to be missing, and only the authors can tell.
	IsNotice bool `json:"is_notice"`
}

// Values of ResolveRequest.Keep.
const (
	KeepOriginal = "original"
	KeepCopy     = "copy"
	KeepBoth     = "both"
)

// ResolveRequest resolves a conflict copy.
type ResolveRequest struct {
	ID   string `json:"id"`
	Keep string `json:"keep"`
	// OriginalID, if set, must still be the ID of Conflict.Original.
	OriginalID string `json:"original_id,omitempty"`
}

// DismissRequest names one report, or all reports of possibly overwritten versions before a time.
type DismissRequest struct {
	ID                        string    `json:"id"`
	PossiblyOverwrittenBefore time.Time `json:"possibly_overwritten_before,omitzero"`
}

// RestoreRequest restores a file or directory.
type RestoreRequest struct {
	Path string    `json:"path"`
	At   time.Time `json:"at"`
	// VersionID, instead of At, selects one version of a file by its Version.ID.
	VersionID string `json:"version_id,omitempty"`
	// ExpectedVersionID, if set with VersionID, skips the file unless that is the ID of its newest version.
	ExpectedVersionID string `json:"expected_version_id,omitempty"`
	// User, if set, undoes only that user's changes after At, including the files that they created.
	User string `json:"user"`
	// DeleteNewer also deletes the files that did not exist at At.
	DeleteNewer bool `json:"delete_newer"`
	DryRun      bool `json:"dry_run"`
}

// Values of RestoreUpdate.MessageType, and of the message type of other commands' progress.
const (
	MessageItem     = "item"
	MessageProgress = "progress"
	MessageSummary  = "summary"
	MessageError    = "error"
)

// Values of RestoreItem.Action.
const (
	ActionRestore       = "restore"
	ActionMakeDirectory = "make_directory"
	ActionDelete        = "delete"
	ActionKeep          = "keep"
	ActionSkip          = "skip"
)

// RestoreUpdate is one line of a restore's response. The last is a summary or an error.
type RestoreUpdate struct {
	MessageType string `json:"message_type"`
	*RestoreItem
	*RestoreCounts
	Error string `json:"error,omitempty"`
}

// RestoreItem is what a restore did, or would do, to one path.
type RestoreItem struct {
	Action  string   `json:"action"`
	Path    string   `json:"path"`
	Version *Version `json:"version,omitempty"`
	Detail  string   `json:"detail,omitempty"`
}

// RestoreCounts is the progress of a restore.
type RestoreCounts struct {
	// TotalCount is the number of names that changed after the time, and DoneCount those examined.
	TotalCount     int64 `json:"total_count"`
	DoneCount      int64 `json:"done_count"`
	RestoredCount  int64 `json:"restored_count"`
	RestoredBytes  int64 `json:"restored_bytes"`
	DirectoryCount int64 `json:"directory_count"`
	DeletedCount   int64 `json:"deleted_count"`
	KeptCount      int64 `json:"kept_count"`
	SkippedCount   int64 `json:"skipped_count"`
}

// Pin is the progress of one pinned path.
type Pin struct {
	Path            string `json:"path"`
	FileCount       int64  `json:"file_count"`
	CachedFileCount int64  `json:"cached_file_count"`
	TotalBytes      int64  `json:"total_bytes"`
	CachedBytes     int64  `json:"cached_bytes"`
}

// RetireRequest retires a site.
type RetireRequest struct {
	Site string `json:"site"`
	// Force retires a site that may be running or may hold unstored changes.
	Force bool `json:"force"`
}
