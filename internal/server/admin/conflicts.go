package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/internal/storage/record"
)

const (
	conflictPollInterval = 250 * time.Millisecond
	// conflictScanInterval catches what no event announces.
	conflictScanInterval = time.Minute
	// noticeLifetime is how long a report for which IsAuxiliary holds stays listed.
	noticeLifetime = 30 * 24 * time.Hour
)

var reportKinds = map[record.Report_Kind]string{
	record.Report_KIND_VOID_MOVE: api.KindVoidRename, record.Report_KIND_POSSIBLY_OVERWRITTEN: api.KindPossiblyOverwritten,
	record.Report_KIND_ACCESS_CONFLICT: api.KindAccessConflict,
	record.Report_KIND_DRAFT:           api.KindDraft,
	record.Report_KIND_LOST_CHANGE:     api.KindLostChange,
	record.Report_KIND_CUT_OFF_SAVE:    api.KindCutOffSave, record.Report_KIND_DAMAGED_SAVE: api.KindDamagedSave,
	record.Report_KIND_DAMAGED_CONTENT: api.KindDamagedContent, record.Report_KIND_DAMAGED_STATE: api.KindDamagedState,
	record.Report_KIND_POSSIBLY_INTERRUPTED_SAVE: api.KindPossiblyInterrupted, record.Report_KIND_REPLACED_AUXILIARY_FILE: api.KindReplacedAuxiliary,
	record.Report_KIND_REPLACED_STREAM: api.KindReplacedStream, record.Report_KIND_UNPROVEN_SAVE: api.KindUnprovenSave,
}

// conflict is a conflict copy, which has a key and a save ID, or a report.
type conflict struct {
	api.Conflict
	key, originalKey namespace.Key
	saveID           uint64
	report           *record.Report
	// changeID is nonzero while the report is pending.
	changeID uint64
	// reportedPath is that of report before the renames of its file.
	reportedPath string
}

// getRank sorts notices last, since they are many and mostly harmless.
func (c conflict) getRank() int {
	if c.IsNotice {
		return 1
	}
	return 0
}

// hashName derives an ID that is the same at every site.
func hashName(key namespace.Key, number uint64) uint64 {
	hash := sha256.Sum256(fmt.Appendf(nil, "%x/%x/%s", key.DirectoryID, number, key.Name))
	return binary.BigEndian.Uint64(hash[:])
}

// ListConflicts returns the unresolved conflict copies and reports of all sites.
func (s *Service) ListConflicts(context.Context, api.Empty) ([]api.Conflict, error) {
	return s.describeConflicts(false)
}

// ListAuxiliaryNotices returns the notices about lock files, caches, backups and unproven saves, which would bury the conflicts.
func (s *Service) ListAuxiliaryNotices(context.Context, api.Empty) ([]api.Conflict, error) {
	return s.describeConflicts(true)
}

func (s *Service) describeConflicts(isAuxiliary bool) ([]api.Conflict, error) {
	if err := s.requireIndex(); err != nil {
		return nil, err
	}
	conflicts, err := s.selectConflicts(func(report *record.Report) bool {
		return report.IsAuxiliary() == isAuxiliary
	})
	conflicts = slices.DeleteFunc(conflicts, func(item conflict) bool { return isAuxiliary && item.report == nil })
	descriptions := make([]api.Conflict, len(conflicts))
	for index, item := range conflicts {
		descriptions[index] = item.Conflict
	}
	return descriptions, err
}

func (s *Service) listConflicts() ([]conflict, error) {
	return s.selectConflicts(func(*record.Report) bool { return true })
}

// selectConflicts is listConflicts without the reports that isSelected refuses. It calls that once for each report.
func (s *Service) selectConflicts(isSelected func(*record.Report) bool) (conflicts []conflict, err error) {
	// Pending changes are read first, so that one that is stored meanwhile is in the index.
	keys, reports, changeIDs := map[namespace.Key]bool{}, map[uint64]*record.Report{}, map[uint64]uint64{}
	var pending []*record.Change
	_ = s.site.Replica.Read(func(view *replica.View) error {
		pending = view.ListPending(math.MaxInt)
		return nil
	})
	for _, change := range pending {
		if file := change.GetFile(); file.GetVersion().GetConflictOf() != "" {
			keys[replica.GetKey(file)] = true
		} else if report := change.GetReport(); report != nil {
			if changeIDs[report.Id] = change.Id; isSelected(report) {
				reports[report.Id] = report
			}
		}
	}
	entries, entriesErr := s.site.Index.ListConflictCopies()
	storedReports, _, reportsErr := s.site.Index.SelectReports(func(report *record.Report) bool {
		if changeIDs[report.Id] != 0 {
			return reports[report.Id] != nil
		}
		return isSelected(report)
	})
	cutOffSaves, cutOffErr := s.site.Volume.ListCutOffSaves()
	if err := errors.Join(entriesErr, reportsErr, cutOffErr); err != nil {
		return nil, err
	}
	for _, entry := range entries {
		keys[namespace.GetEntryKey(entry)] = true
	}
	for _, report := range storedReports {
		reports[report.Id] = report
	}
	for key := range keys {
		item, err := s.describeCopy(key)
		if err != nil {
			return nil, err
		}
		if item.ID != "" {
			conflicts = append(conflicts, item)
		}
	}
	for _, report := range reports {
		item, err := s.describeReport(report, cutOffSaves)
		if err != nil {
			return nil, err
		}
		item.changeID = changeIDs[report.Id]
		conflicts = append(conflicts, item)
	}
	slices.SortFunc(conflicts, func(a, b conflict) int {
		return cmp.Or(a.getRank()-b.getRank(), b.Time.Compare(a.Time), strings.Compare(a.ID, b.ID))
	})
	return conflicts, nil
}

// describeCopy returns the zero value if key no longer shows a conflict copy.
func (s *Service) describeCopy(key namespace.Key) (item conflict, err error) {
	err = s.site.Replica.Read(func(view *replica.View) error {
		node, err := view.Lookup(key)
		version := node.Version
		if err != nil || !namespace.IsLive(version) || version.ConflictOf == "" {
			return err
		}
		original, err := findOriginal(view, key.DirectoryID, node)
		name, author := original.name, namespace.GetAuthor(version)
		item = conflict{key: key, originalKey: namespace.GetNameKey(name), saveID: version.SaveId, Conflict: api.Conflict{
			ID: api.FormatID(hashName(key, namespace.GetDataID(version))), Kind: api.KindConflictCopy,
			Path: view.GetChildPath(name.DirectoryId, name.Name), CopyPath: view.GetChildPath(key.DirectoryID, version.Name),
			Time: time.Unix(0, namespace.GetAuthorTime(version)), User: author.User, Site: author.Site, Size: namespace.DataSize(version),
			Original: api.NewVersion(original.Version), IsPathReused: original.isNameReused, CopyVersionID: api.FormatID(version.SaveId),
		}}
		return err
	})
	return item, err
}

func (s *Service) describeReport(report *record.Report, cutOffSaves []vfs.CutOffSave) (conflict, error) {
	item := conflict{report: report, Conflict: api.Conflict{
		ID: api.FormatID(report.Id), Kind: cmp.Or(reportKinds[report.Kind], "unknown"), Time: time.Unix(0, report.Time), User: report.User, Site: report.Site,
		Size: namespace.DataSize(report.Version), Detail: report.Detail, IsRecoverable: namespace.IsLive(report.Version),
		IsNotice: report.Kind == record.Report_KIND_POSSIBLY_OVERWRITTEN || report.IsAuxiliary(),
	}}
	if index := slices.IndexFunc(cutOffSaves, func(save vfs.CutOffSave) bool { return save.ID == report.Id }); index >= 0 {
		item.Size, item.IsRecoverable = cutOffSaves[index].Size, true
	}
	err := s.site.Replica.Read(func(view *replica.View) error {
		name, err := s.findReportedFile(view, report)
		item.Path, item.reportedPath = view.GetChildPath(name.DirectoryId, name.Name), view.GetChildPath(report.DirectoryId, report.Name)
		return err
	})
	return item, err
}

// watchConflicts counts the conflicts and sends each to the webhook. Since it works from the state
// rather than from events, a restart loses none.
func (s *Service) watchConflicts(ctx context.Context) error {
	var scanTime time.Time
	var scanDuration time.Duration
	isAnnounced := map[string]bool{}
	return repeat(ctx, conflictPollInterval, func() {
		// Scans take a hundredth of one core, or up to a twentieth so as to run twice a minute.
		if elapsed := time.Since(scanTime); elapsed < max(20*scanDuration, min(100*scanDuration, 30*time.Second)) || !s.conflictsChanged.Swap(false) && elapsed < conflictScanInterval {
			return
		}
		scanTime = time.Now()
		var omittedCount int
		var dismissals []*record.Record
		// Possibly overwritten versions can be very many. They would drown the other events, and describing one costs a path lookup.
		conflicts, err := s.selectConflicts(func(report *record.Report) bool {
			switch {
			case report.Kind != record.Report_KIND_POSSIBLY_OVERWRITTEN && !report.IsNotice():
				return true
			case !report.IsNotice():
				omittedCount++
			case len(dismissals) < maxDismissalCount && isExpiredNotice(report, s.config.SiteName, scanTime):
				dismissals = append(dismissals, newDismissal(report.Id))
			}
			return false
		})
		if scanDuration = time.Since(scanTime); err != nil {
			s.config.Logger.Error("cannot list conflicts", "error", err)
			return
		}
		var damagedCount, damagedContentCount int64
		wasAnnounced := isAnnounced
		isAnnounced = make(map[string]bool, len(conflicts))
		for _, item := range conflicts {
			if isDiskDamage := item.Kind == api.KindDamagedSave || item.Kind == api.KindDamagedState; isDiskDamage && item.Site == s.config.SiteName {
				damagedCount++
			} else if item.Kind == api.KindDamagedContent {
				damagedContentCount++
			}
			isAnnounced[item.ID] = wasAnnounced[item.ID] || s.notifier.SendOnce(newConflictEvent(item.Conflict))
		}
		s.conflictCount.Store(int64(len(conflicts) + omittedCount))
		s.damagedCount.Store(damagedCount)
		s.damagedContentCount.Store(damagedContentCount)
		if len(dismissals) > 0 {
			_ = s.publish(ctx, dismissals...) // The next scan repeats them.
		}
	})
}

// isExpiredNotice reports whether the gateway of site removes notice at now. Other sites wait a day longer than its own.
// The collector removes a listed notice with its version.
func isExpiredNotice(notice *record.Report, site string, now time.Time) bool {
	age := now.Sub(time.Unix(0, notice.Time))
	return notice.IsAuxiliary() && (age > noticeLifetime && notice.Site == site || age > noticeLifetime+24*time.Hour)
}

func newDismissal(reportID uint64) *record.Record {
	return &record.Record{Kind: &record.Record_DismissedReportId{DismissedReportId: reportID}}
}

func newConflictEvent(item api.Conflict) webhook.Event {
	text := fmt.Sprintf("%s at %s (%s): %s", item.Path, item.Site, item.User, item.Detail)
	if item.Kind == api.KindConflictCopy {
		text = fmt.Sprintf("%s was changed at two sites. The version by %s at %s is kept as %s.", item.Path, item.User, item.Site, item.CopyPath)
	}
	return webhook.Event{ID: item.ID, Type: webhook.TypeConflict, Path: item.Path, Conflict: &item, Text: text}
}
