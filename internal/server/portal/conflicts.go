package portal

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// Choices beyond those of api.ResolveRequest.Keep. Each conflict translates them by its authors.
const (
	keepOwn   = "mine"
	keepOther = "theirs"
)

// conflictLists holds what a user may see of the conflicts and reports.
type conflictLists struct {
	// copies has every conflict copy, unchecked. own has those that the user may read and is an author of.
	copies               []api.Conflict
	own                  []conflictRow
	cutOffSaves, notices []reportRow
	// hiddenCount is how many more of the user's conflicts and cut-off saves they may read, but not discover.
	hiddenCount int
	// unreadableCount is how many of the user's conflicts have one side that they may read, and one that they may not.
	unreadableCount int
}

// conflictRow is a conflict copy whose two sides the user may read.
type conflictRow struct {
	api.Conflict
	// Sides are the original and the copy.
	Sides       [2]conflictSide
	MayKeepBoth bool
	// Editors have either side open. Only addEditors sets it.
	Editors []api.Editor
}

// conflictSide is one content of a conflict.
type conflictSide struct {
	// Keep is the api.ResolveRequest.Keep that selects it.
	Keep, Path, VersionID, User, Site string
	Time                              time.Time
	Size                              int64
	IsOwn, IsAbsent, MayKeep          bool
}

// GetFormValue identifies the conflict and the version of its original that the user has seen. The ID is followed by the
// file's name, by which a refusal names a conflict that no longer exists.
func (c conflictRow) GetFormValue() string {
	return c.ID + "/" + url.QueryEscape(path.Base(c.Path)) + ":" + c.GetOriginalID()
}

// parseConflictField splits the first field of a conflictRow.GetFormValue. A missing or invalid name is empty.
func parseConflictField(value string) (id, name string) {
	field, _, _ := strings.Cut(value, ":")
	id, escapedName, _ := strings.Cut(field, "/")
	name, _ = url.QueryUnescape(escapedName)
	return id, name
}

func (r *userRequest) listConflicts() (*conflictLists, error) {
	if r.conflictLists != nil {
		return r.conflictLists, nil
	}
	records, err := r.config.Admin.SelectConflictRecords(r.isOwnReport)
	if err != nil {
		return nil, err
	}
	lists := &conflictLists{}
	for _, item := range records {
		if isRenamed := item.Report != nil && item.Path != item.ReportedPath; isRenamed && (!r.mayReadName(item.Path) || !r.mayDiscoverReport(item)) {
			item.Path = item.ReportedPath
		}
		switch {
		case item.Report == nil:
			lists.copies = append(lists.copies, item.Conflict)
		case !r.mayReadName(item.Path):
		case !r.mayDiscoverReport(item):
			if item.HoldsUnsavedContent() {
				lists.hiddenCount++
			}
		case item.HoldsUnsavedContent():
			lists.cutOffSaves = append(lists.cutOffSaves, r.newReportRow(item))
		default:
			lists.notices = append(lists.notices, r.newReportRow(item))
		}
	}
	isOwn := func(item api.Conflict) bool { return slices.ContainsFunc(item.ListUsers(), r.isUser) }
	for _, item := range lists.copies {
		if isOwn(item) && r.mayReadName(item.Path) != r.mayReadName(item.CopyPath) {
			lists.unreadableCount++
		}
	}
	own, hiddenCount := r.selectReadable(lists, isOwn)
	lists.own, lists.hiddenCount = own, lists.hiddenCount+hiddenCount
	r.conflictLists = lists
	return lists, nil
}

// selectReadable returns the conflict copies that isSelected accepts and whose two sides the user may find and read.
// hiddenCount counts those that the user may read but not find.
func (r *userRequest) selectReadable(lists *conflictLists, isSelected func(api.Conflict) bool) (rows []conflictRow, hiddenCount int) {
	for _, item := range lists.copies {
		switch {
		case !isSelected(item) || !r.mayReadName(item.Path) || !r.mayReadName(item.CopyPath):
		case r.mayDiscoverConflict(item):
			rows = append(rows, r.newConflictRow(item))
		default:
			hiddenCount++
		}
	}
	return rows, hiddenCount
}

func (r *userRequest) newConflictRow(item api.Conflict) conflictRow {
	original := conflictSide{Keep: api.KeepOriginal, Path: item.Path, IsAbsent: !item.HasOriginal()}
	if version := item.Original; version != nil {
		original.VersionID, original.User, original.Site, original.Time, original.Size = version.ID, version.Author, version.AuthorSite, version.AuthorTime, version.Size
	}
	copied := conflictSide{Keep: api.KeepCopy, Path: item.CopyPath, VersionID: item.CopyVersionID, User: item.User, Site: item.Site, Time: item.Time, Size: item.Size}
	original.IsOwn, copied.IsOwn = r.isUser(original.User), r.isUser(copied.User)
	// Either choice removes the copy, and saves the file that it keeps.
	if r.hasRights(item.CopyPath, security.Delete) && !item.IsPathReused {
		original.MayKeep, copied.MayKeep = item.HasOriginal() && r.hasRights(item.Path, security.FileWriteData), r.mayReplace(item.Path)
	}
	return conflictRow{Conflict: item, Sides: [2]conflictSide{original, copied}, MayKeepBoth: r.hasRights(item.CopyPath, security.FileWriteData)}
}

// translateChoice returns the api.ResolveRequest.Keep for choice, or why the user cannot make that choice.
func (c conflictRow) translateChoice(choice string) (keep string, err error) {
	isAllowed := choice == api.KeepBoth && c.MayKeepBoth
	for _, side := range c.Sides {
		if isByAuthor := choice == keepOwn || choice == keepOther; isByAuthor && c.Sides[0].IsOwn == c.Sides[1].IsOwn {
			return "", api.Errorf(http.StatusConflict, "Both versions are yours, or neither is. Choose one of them by itself.")
		} else if choice == side.Keep || isByAuthor && side.IsOwn == (choice == keepOwn) {
			keep, isAllowed = side.Keep, side.MayKeep
		}
	}
	keep = cmp.Or(keep, choice)
	if err = (api.ResolveRequest{Keep: keep}).Validate(c.Conflict); err == nil && !isAllowed {
		err = errReadOnly
	}
	return keep, err
}

type conflictsPage struct {
	Filter          string
	IsEveryone      bool
	Rows            []conflictRow
	CutOffSaves     []reportRow
	HiddenCount     int
	UnreadableCount int
	Pager           pager
}

func (r *userRequest) showConflicts() error {
	lists, err := r.listConflicts()
	if err != nil {
		return err
	}
	data := conflictsPage{Filter: r.request.Form.Get("filter"), IsEveryone: r.request.Form.Has("everyone"), Rows: lists.own, CutOffSaves: lists.cutOffSaves, HiddenCount: lists.hiddenCount}
	if data.UnreadableCount = lists.unreadableCount; data.IsEveryone {
		data.Rows, _ = r.selectReadable(lists, func(api.Conflict) bool { return true })
	}
	data.Rows = slices.DeleteFunc(slices.Clone(data.Rows), func(row conflictRow) bool { return !r.matchesFilter(row.Path, data.Filter) })
	data.Rows, data.Pager = selectPage(r.request, data.Rows)
	r.addEditors(data.Rows)
	return r.renderPage("conflicts", page{Tab: "conflicts", Title: "Conflicts", Data: data})
}

// addEditors warns of the open documents whose next save would make another conflict.
func (r *userRequest) addEditors(rows []conflictRow) {
	if len(rows) == 0 {
		return
	}
	editorsByPath := r.listEditors("")
	for index, row := range rows {
		rows[index].Editors = slices.Concat(editorsByPath[namespace.FoldName(row.Path)], editorsByPath[namespace.FoldName(row.CopyPath)])
	}
}

// matchesFilter reports whether filter is part of storedPath as the pages show it.
func (p *Portal) matchesFilter(storedPath, filter string) bool {
	filter = strings.ReplaceAll(strings.TrimSpace(filter), `\`, "/")
	return filter == "" || strings.Contains(namespace.FoldName(p.formatPath(storedPath)), namespace.FoldName(filter))
}

// resolution is one line of a review, and then of its result.
type resolution struct {
	conflictRow
	Keep, Problem string
}

// planResolutions applies the user's rights to values, each of which is a conflictRow.GetFormValue, a colon and a choice.
// It then resolves those that remain, unless isDryRun is set.
func (r *userRequest) planResolutions(values []string, isDryRun bool) ([]resolution, error) {
	lists, err := r.listConflicts()
	if err != nil {
		return nil, err
	}
	isRequested, rowsByID := map[string]bool{}, map[string]conflictRow{}
	for _, value := range values {
		id, _ := parseConflictField(value)
		isRequested[id] = true
	}
	rows, _ := r.selectReadable(lists, func(item api.Conflict) bool { return isRequested[item.ID] })
	r.addEditors(rows)
	for _, row := range rows {
		rowsByID[row.ID] = row
	}
	var requests []api.ResolveRequest
	var requestIndexes []int
	resolutions := make([]resolution, len(values))
	for index, value := range values {
		fields := strings.Split(value, ":")
		if len(fields) != 3 || fields[1] == "" {
			return nil, api.Errorf(http.StatusBadRequest, "The choice is %q, expected two IDs and what to keep.", value)
		}
		id, name := parseConflictField(value)
		row, isReadable := rowsByID[id]
		keep, err := row.translateChoice(fields[2])
		switch resolutions[index] = (resolution{conflictRow: row, Keep: keep}); {
		case !isReadable:
			resolutions[index].Problem = "The conflict of " + cmp.Or(name, "a file") + " has been resolved already, or its copy has changed."
		case fields[1] != row.GetOriginalID():
			resolutions[index].Problem = "It has been saved again since you saw the list. Look at the new version first."
		case err != nil:
			resolutions[index].Problem = r.describeError(err)
		default:
			requests, requestIndexes = append(requests, api.ResolveRequest{ID: row.ID, Keep: keep, OriginalID: fields[1]}), append(requestIndexes, index)
		}
	}
	results, err := r.config.Admin.ResolveEach(r.ctx, requests, isDryRun)
	for index, result := range results {
		if result.Error != "" {
			resolutions[requestIndexes[index]].Problem = formatSentence(r.hideParentNames(result.Error, result.Conflict.Path))
		}
	}
	return resolutions, err
}

type reviewPage struct {
	Ready, Refused []resolution
	ReturnURL      string
}

// reviewResolutions shows a dry run. The form names one choice, or a choice for its selected or for all its conflicts.
func (r *userRequest) reviewResolutions() error {
	form := r.request.PostForm
	values := form["choice"]
	if field := form.Get("scope"); field == "selected" || field == "shown" {
		for _, value := range form[field] {
			values = append(values, value+":"+form.Get("keep"))
		}
	}
	if len(values) == 0 {
		return r.finishAction(outcome{Problems: []string{"Select at least one conflict first."}})
	}
	resolutions, err := r.planResolutions(values, true)
	if err != nil {
		return err
	}
	data := reviewPage{ReturnURL: parseReturnURL(form.Get("return"))}
	for _, item := range resolutions {
		if item.Problem == "" {
			data.Ready = append(data.Ready, item)
		} else {
			data.Refused = append(data.Refused, item)
		}
	}
	return r.renderPage("review", page{Tab: "conflicts", Title: "Review your choice", Data: data})
}

func (r *userRequest) resolveConflicts() error {
	resolutions, err := r.planResolutions(r.request.PostForm["choice"], false)
	if err != nil {
		return err
	}
	var result outcome
	isApplied := map[string]bool{}
	for _, item := range resolutions {
		if item.Problem == "" {
			isApplied[item.Keep] = true
		} else if item.ID != "" {
			result.Problems = append(result.Problems, fmt.Sprintf("%s is unchanged. %s", r.getName(item.Path), item.Problem))
		} else {
			result.Problems = append(result.Problems, item.Problem)
		}
	}
	if resolvedCount := len(resolutions) - len(result.Problems); resolvedCount > 0 {
		result.Message = fmt.Sprintf("Resolved %s.", display.FormatCount(resolvedCount, "conflict"))
	}
	if isApplied[api.KeepOriginal] {
		result.Message += " A conflict copy that you did not keep is under Deleted."
	}
	if isApplied[api.KeepCopy] {
		result.Message += " A version that was replaced is in its file's history."
	}
	return r.finishAction(result)
}
