package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/admin/restore"
	"sitefs/internal/storage/record"
)

// maxDismissalCount bounds one submission to the feed.
const maxDismissalCount = 5000

func (s *Service) findConflict(id string, isCopy bool) (conflict, error) {
	conflicts, err := s.selectConflicts(func(report *record.Report) bool { return api.FormatID(report.Id) == id })
	index := slices.IndexFunc(conflicts, func(item conflict) bool { return item.ID == id })
	switch {
	case err != nil:
		return conflict{}, err
	case index < 0:
		return conflict{}, api.Errorf(http.StatusNotFound, "no unresolved conflict has ID %q; `sitefs conflicts` lists them", id)
	case isCopy && conflicts[index].report != nil:
		return conflict{}, api.Errorf(http.StatusBadRequest, "%s is a report, not a conflict copy: dismiss or recover it", id)
	case !isCopy && conflicts[index].report == nil:
		return conflict{}, api.Errorf(http.StatusBadRequest, "%s is a conflict copy, not a report: resolve it", id)
	}
	return conflicts[index], nil
}

// changeFiles commits change durably. Clients see it as they see another site's change.
func (s *Service) changeFiles(ctx context.Context, change func(*replica.Reconciliation) error) error {
	if err := s.site.Replica.Reconcile(change); err != nil {
		return err
	}
	s.conflictsChanged.Store(true)
	return s.site.Replica.Sync(ctx)
}

// ResolveConflict keeps one or both contents of a conflict. The other stays in its name's history.
func (s *Service) ResolveConflict(ctx context.Context, request api.ResolveRequest) (api.Result, error) {
	item, err := s.findConflict(request.ID, true)
	if err != nil {
		return api.Result{}, err
	}
	result, _, err := s.applyResolution(ctx, item, request)
	return result, err
}

// copyAccess is the access to the content of a conflict copy at the name of its original.
type copyAccess struct {
	descriptor []byte
	// revoked holds those who lose access to the original.
	revoked []security.SID
	// securityStamps are those of the copy and the original from which descriptor was computed.
	securityStamps [2]int64
}

// prepareResolution returns the result of restrictCopyAccess, or an error if request cannot be applied. It changes nothing.
func (s *Service) prepareResolution(ctx context.Context, item conflict, request api.ResolveRequest) (access copyAccess, err error) {
	if err = request.Validate(item.Conflict); err == nil && request.Keep == api.KeepCopy {
		access, err = s.restrictCopyAccess(ctx, item)
	}
	if err == nil {
		err = s.site.Replica.Read(func(view *replica.View) error {
			_, _, err := checkResolution(view, item, request)
			return err
		})
	}
	if err == nil && request.Keep == api.KeepCopy {
		err = s.checkNoWriter(ctx, item.Path)
	}
	return access, err
}

// checkNoWriter fails if a client of this gateway has filePath open for writing. Its close would displace the chosen content.
func (s *Service) checkNoWriter(ctx context.Context, filePath string) error {
	files, err := s.ListOpenFiles(ctx, api.Empty{})
	for _, file := range files {
		if file.IsWriter && namespace.FoldName(file.Path) == namespace.FoldName(filePath) {
			return api.Errorf(http.StatusConflict, "%s has %s open for writing: repeat this once it is closed", file.User, filePath)
		}
	}
	return err
}

// applyResolution also returns those who have lost access to the original.
func (s *Service) applyResolution(ctx context.Context, item conflict, request api.ResolveRequest) (api.Result, []security.SID, error) {
	format := map[string]string{
		api.KeepOriginal: "Kept %[1]s. The other content is in the history of %[2]s.",
		api.KeepCopy:     "%[1]s now has the content of %[2]s. Its earlier content is in its history.",
		api.KeepBoth:     "Kept both %[1]s and %[2]s.",
	}[request.Keep]
	access, err := s.prepareResolution(ctx, item, request)
	if err == nil { // The claim of a refused choice would block the other sites.
		err = s.claimResolution(ctx, item, request.Keep)
	}
	if err == nil {
		err = s.changeFiles(ctx, func(r *replica.Reconciliation) error {
			return resolveCopy(r, item, request, access, getActor(ctx).getAuthorName())
		})
	}
	if err != nil {
		return api.Result{}, nil, err
	}
	result, err := s.recordActorAction(ctx, "resolve_conflict", item.Path, format+"%[3]s", item.Path, item.CopyPath, formatNote(s.describeRevocation(access.revoked)))
	return result, access.revoked, err
}

func (s *Service) restrictCopyAccess(ctx context.Context, item conflict) (access copyAccess, err error) {
	var versions [2]*record.Version
	if err := s.site.Replica.Read(func(view *replica.View) (err error) {
		versions, access.securityStamps, err = lookupSides(view, item)
		return err
	}); err != nil {
		return access, err
	}
	// The latest possible time selects only current ACLs, which need no store.
	replacement := &record.Version{Name: item.originalKey.Name, Metadata: versions[0].GetMetadata(), SaveTime: math.MaxInt64}
	if access.descriptor, err = s.site.History.RestrictFileAccess(ctx, item.originalKey.DirectoryID, replacement); err == nil {
		access.descriptor, access.revoked, err = s.site.History.CompareFileAccess(item.originalKey.DirectoryID, versions[1], access.descriptor)
	}
	return access, err
}

// lookupSides returns what the names of the copy and of the original show, and their security stamps.
func lookupSides(view *replica.View, item conflict) (versions [2]*record.Version, securityStamps [2]int64, err error) {
	for index, key := range []namespace.Key{item.key, item.originalKey} {
		node, lookupErr := view.Lookup(key)
		versions[index], err = node.Version, cmp.Or(err, lookupErr)
		securityStamps[index] = namespace.GetLastLive(node.Version).GetMetadata().GetSecurityStamp()
	}
	return versions, securityStamps, err
}

// checkResolution returns the version of the conflict copy and the name of its original, or an error if request cannot be applied.
func checkResolution(view *replica.View, item conflict, request api.ResolveRequest) (*record.Version, *record.FileName, error) {
	node, err := view.Lookup(item.key)
	if err != nil {
		return nil, nil, err
	}
	if node.Version.GetSaveId() != item.saveID {
		return nil, nil, api.Errorf(http.StatusConflict, "%s has just changed", item.CopyPath)
	}
	original, err := findOriginal(view, item.key.DirectoryID, node)
	item.Original, item.IsPathReused = api.NewVersion(original.Version), original.isNameReused
	switch err = cmp.Or(err, request.Validate(item.Conflict)); {
	case err != nil:
	case namespace.GetNameKey(original.name) != item.originalKey:
		err = api.Errorf(http.StatusConflict, "%s has just been renamed", item.Path)
	case request.Keep == api.KeepCopy && original.Directory != nil:
		err = api.Errorf(http.StatusConflict, "%s is now a directory", item.Path)
	}
	return node.Version, original.name, err
}

// resolveCopy applies request. access is the result of restrictCopyAccess. Each choice saves a file that it keeps,
// so that a delete that another site has made meanwhile cannot leave neither.
func resolveCopy(r *replica.Reconciliation, item conflict, request api.ResolveRequest, access copyAccess, user string) error {
	version, originalName, err := checkResolution(r.View, item, request)
	actor := r.NewAuthor(user, [16]byte{})
	switch {
	case err != nil:
	case request.Keep == api.KeepOriginal:
		if err = r.ConfirmFile(item.originalKey, actor); err == nil {
			err = r.DeleteFile(item.key, actor)
		}
	case request.Keep == api.KeepBoth: // A save makes it an ordinary file.
		_, err = r.SaveEdit(item.key.DirectoryID, &record.Version{
			Name: version.Name, User: user, Author: namespace.GetAuthor(version),
			Metadata: version.Metadata, Content: version.Content, Streams: version.Streams,
		}, nil, actor)
	default:
		if _, securityStamps, err := lookupSides(r.View, item); err != nil || securityStamps != access.securityStamps {
			return cmp.Or[error](err, api.Errorf(http.StatusConflict, "the ACL of %s or of its copy has just changed", item.Path))
		}
		if version, err = r.RenameFile(item.key, originalName.DirectoryId, originalName.Name, actor); err == nil {
			restricted := merge.CopyMetadata(version.Metadata)
			restricted.SecurityDescriptor = access.descriptor
			version.Metadata = merge.Derive(restricted, version.Metadata, time.Now().UnixNano())
		}
	}
	return err
}

// DismissReport removes a report at every site, and discards a cut-off save that this site holds.
func (s *Service) DismissReport(ctx context.Context, request api.DismissRequest) (api.Result, error) {
	if (request.ID == "") == request.PossiblyOverwrittenBefore.IsZero() {
		return api.Result{}, api.Errorf(http.StatusBadRequest, "expected either an ID or a time before which to dismiss possibly overwritten versions")
	}
	if request.ID == "" {
		return s.dismissPossiblyOverwritten(ctx, request.PossiblyOverwrittenBefore)
	}
	item, err := s.findConflict(request.ID, false)
	if err == nil {
		err = s.requireHolder(item)
	}
	if err == nil {
		err = s.removeReports(ctx, item)
	}
	if err == nil {
		err = s.site.Volume.DiscardCutOffSave(ctx, item.report.Id)
	}
	if err != nil && !errors.Is(err, vfs.ErrNotFound) {
		return api.Result{}, err
	}
	return s.recordActorAction(ctx, "dismiss_report", item.Path, "Dismissed the report about %s.", item.Path)
}

func (s *Service) dismissPossiblyOverwritten(ctx context.Context, before time.Time) (api.Result, error) {
	conflicts, err := s.listConflicts()
	conflicts = slices.DeleteFunc(conflicts, func(item conflict) bool { return item.Kind != api.KindPossiblyOverwritten || !item.Time.Before(before) })
	for group := range slices.Chunk(conflicts, maxDismissalCount) {
		if err == nil {
			err = s.removeReports(ctx, group...)
		}
	}
	if err != nil {
		return api.Result{}, err
	}
	return s.recordAction("dismiss_report", "", "Dismissed %s of possibly overwritten versions.", display.FormatCount(len(conflicts), "report"))
}

// requireHolder refuses to hide a cut-off save from the site that holds it, unless that site is retired.
func (s *Service) requireHolder(item conflict) error {
	sites, err := s.listSites()
	isRetired := slices.ContainsFunc(sites, func(site api.Site) bool { return site.Name == item.Site && site.State == api.SiteRetired })
	if err == nil && item.Kind == api.KindCutOffSave && item.Site != s.config.SiteName && !isRetired {
		err = api.Errorf(http.StatusConflict, "only the gateway of site %s holds this save: recover or dismiss it there", item.Site)
	}
	return err
}

func (s *Service) removeReports(ctx context.Context, items ...conflict) error {
	var changeIDs []uint64
	var dismissals []*record.Record
	for _, item := range items {
		changeIDs = append(changeIDs, item.changeID)
		dismissals = append(dismissals, newDismissal(item.report.Id))
	}
	// A dismissal that overtook its report would do nothing.
	if err := s.waitUntilStored(ctx, changeIDs); err != nil {
		return err
	}
	for _, item := range items {
		if item.Kind == api.KindDraft {
			if err := s.runWithStore(ctx, func(ctx context.Context) error { return s.site.Drafts.RemoveReported(ctx, item.report) }); err != nil {
				return err
			}
		}
	}
	return s.publish(ctx, dismissals...)
}

// RecoverReport turns a cut-off save or a possibly overwritten version into a new file beside the
// original, and removes its report.
func (s *Service) RecoverReport(ctx context.Context, request api.IDRequest) (api.Result, error) {
	item, err := s.findConflict(request.ID, false)
	if err == nil {
		err = cmp.Or(s.requireHolder(item), s.requireStore())
	}
	var path string
	switch {
	case err != nil:
	case !item.IsRecoverable:
		err = api.Errorf(http.StatusConflict, "report %s has no content to recover", item.ID)
	case item.Kind == api.KindCutOffSave:
		path, err = s.site.Volume.RecoverCutOffSave(ctx, item.report.Id)
	default:
		path, err = s.recoverVersion(ctx, item.report)
	}
	if err != nil {
		return api.Result{}, convertNotFound(err)
	}
	path = s.findRevivedPath(ctx, item.report.DirectoryId, path)
	result, _ := s.recordActorAction(ctx, "recover", path, "Recovered as %s.", path)
	if err := s.removeReports(ctx, item); err != nil {
		return result, fmt.Errorf("recovered as %s, but the report remains: %w", path, err)
	}
	return result, nil
}

// findRevivedPath returns the final path of the file that was just saved at savedPath. If its directory is removed, storing
// the file brings that back, and under a conflict name if it has been replaced.
func (s *Service) findRevivedPath(ctx context.Context, directoryID uint64, savedPath string) (path string) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	name := savedPath[strings.LastIndex(savedPath, "/")+1:]
	for {
		directory, _ := s.site.Index.GetDirectory(directoryID)
		if !directory.GetIsRemoved() || platform.Sleep(ctx, platform.System{}, pendingPollInterval) != nil {
			break
		}
	}
	_ = s.site.Replica.Read(func(view *replica.View) error {
		path = view.GetChildPath(view.ResolveDirectoryID(directoryID), name)
		return nil
	})
	return path
}

// checkReportedContent fails unless the content of version is stored and intact. storeTimeout does not bound the download
// of its packs.
func (s *Service) checkReportedContent(ctx context.Context, version *record.Version) error {
	checkContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := s.site.History.CheckStored(checkContext, version); err != nil {
		return err
	}
	return s.site.Volume.CheckRecoverable(ctx, version.GetContent())
}

func (s *Service) recoverVersion(ctx context.Context, report *record.Report) (path string, err error) {
	if err := s.checkReportedContent(ctx, report.Version); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	descriptor, err := s.site.History.RestrictFileAccess(ctx, report.DirectoryId, report.Version)
	if err != nil {
		return "", err
	}
	err = s.changeFiles(ctx, func(r *replica.Reconciliation) error {
		for number, suffix := 2, " (recovered)"; ; number, suffix = number+1, fmt.Sprintf(" (recovered %d)", number) {
			name := namespace.InsertSuffix(report.Name, suffix)
			node, err := r.Lookup(namespace.NewKey(report.DirectoryId, name))
			if err == nil && !node.IsLive() {
				path = r.GetChildPath(report.DirectoryId, name)
				draft := restore.NewDraft(report.Version, name, getActor(ctx).getAuthorName())
				draft.Metadata.SecurityDescriptor = descriptor
				_, err = r.SaveRestoredFile(report.DirectoryId, draft, namespace.NewKey(report.DirectoryId, report.Name), report.Version.Metadata)
			}
			if err != nil || path != "" {
				return err
			}
		}
	})
	return path, err
}
