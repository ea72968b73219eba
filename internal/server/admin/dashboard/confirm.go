package dashboard

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
)

// confirmation is a change that waits for the administrator's consent. A button in a table only opens one,
// so a click that lands on another row after the table has moved changes nothing.
type confirmation struct {
	Token, Path, Button string
	Effects             []string
	// ReturnURL is the page with the button.
	ReturnURL string
	// apply makes the change, provided that the versions which Effects describes are still current.
	apply func(context.Context) (api.Result, error)

	// once gives a form that is submitted twice the result of its first submission.
	once   sync.Once
	result outcome
}

// addConfirmation serves the page that the buttons of the page at path open.
func (d *dashboard) addConfirmation(path string, describe func(*http.Request) (*confirmation, error)) {
	d.addPage("GET "+path+"/confirm", "confirm", func(request *http.Request, data *page) error {
		pending, err := describe(request)
		data.ReturnURL = path + "?" + url.Values{"path": {request.FormValue("path")}, "page": {request.FormValue("page")}}.Encode()
		if err != nil {
			return err
		}
		pending.Token = rand.Text()
		pending.ReturnURL = data.ReturnURL
		data.Confirmation = pending
		d.sessions.mu.Lock()
		defer d.sessions.mu.Unlock()
		d.sessions.confirmations.Put(d.sessions.getID(request)+pending.Token, pending, 1)
		return nil
	})
}

func (d *dashboard) serveConfirm(writer http.ResponseWriter, request *http.Request) {
	session, returnURL := d.sessions.find(request), "/"
	key := d.sessions.getID(request) + request.PostFormValue("token")
	d.sessions.mu.Lock()
	pending := d.sessions.confirmations.Get(key)
	d.sessions.mu.Unlock()
	switch {
	case session == nil:
	case pending == nil:
		session.outcome.Store(&outcome{failure: "That confirmation has expired. Nothing was changed."})
	default:
		pending.once.Do(func() {
			// The second click of a double click cancels the first request.
			if result, err := pending.apply(context.WithoutCancel(request.Context())); err != nil {
				pending.result.failure = err.Error()
			} else {
				pending.result.notice = result.Message
			}
		})
		session.outcome.Store(&pending.result)
		returnURL = pending.ReturnURL
	}
	http.Redirect(writer, request, returnURL, http.StatusSeeOther)
}

// findRow returns the row that the request's id parameter names.
func findRow[Request, Row any](request *http.Request, list func(context.Context, Request) ([]Row, error), parameters Request, getID func(Row) string) (row Row, err error) {
	rows, err := list(request.Context(), parameters)
	if err != nil {
		return row, err
	}
	index := slices.IndexFunc(rows, func(row Row) bool { return getID(row) == request.FormValue("id") })
	if index < 0 {
		return row, api.Errorf(http.StatusNotFound, "That row has changed or gone since the page was loaded.")
	}
	return rows[index], nil
}

func (d *dashboard) describeForceClose(request *http.Request) (*confirmation, error) {
	file, err := findRow(request, d.backend.ListOpenFiles, api.Empty{}, func(file api.OpenFile) string { return file.ID })
	return &confirmation{
		Path: file.Path, Button: "Force close",
		Effects: []string{
			fmt.Sprintf("%s has had it open from %s since %s.", file.User, file.Address, display.FormatTime(file.OpenTime)),
			"Their application will get an error. Writes that it has not flushed are kept as a cut-off save.",
		},
		apply: func(ctx context.Context) (api.Result, error) {
			return d.backend.CloseOpenFile(ctx, api.IDRequest{ID: file.ID})
		},
	}, err
}

func (d *dashboard) describeRestore(request *http.Request) (*confirmation, error) {
	path, err := api.ParsePath(request.FormValue("path"))
	if err != nil {
		return nil, err
	}
	version, err := findRow(request, d.backend.ListVersions, api.PathRequest{Path: path}, func(version api.Version) string { return version.ID })
	restore := api.RestoreRequest{Path: path, VersionID: version.ID, ExpectedVersionID: request.FormValue("current")}
	return &confirmation{
		Path: path, Button: "Restore",
		Effects: []string{"The file gets this content at every site: " + version.Describe() + ".", "Its current content stays in its history."},
		apply:   func(ctx context.Context) (api.Result, error) { return d.backend.RestoreVersion(ctx, restore) },
	}, err
}

func (d *dashboard) describeConflictAction(request *http.Request) (*confirmation, error) {
	item, err := findRow(request, d.backend.ListConflicts, api.Empty{}, func(item api.Conflict) string { return item.ID })
	if err != nil {
		return nil, err
	}
	action := request.FormValue("action")
	if item.Kind == api.KindConflictCopy {
		return d.describeResolution(item, api.ResolveRequest{ID: item.ID, Keep: action, OriginalID: request.FormValue("current")})
	}
	pending := &confirmation{Path: item.Path, Effects: []string{fmt.Sprintf("%s at %s, %s: %s.", item.User, item.Site, display.FormatTime(item.Time), item.Detail)}}
	if action == "recover" {
		pending.Button = "Recover"
		pending.Effects = append(pending.Effects, "Its content becomes a new file beside the original.")
		pending.apply = func(ctx context.Context) (api.Result, error) {
			return d.backend.RecoverReport(ctx, api.IDRequest{ID: item.ID})
		}
		return pending, nil
	}
	pending.Button = "Dismiss"
	pending.Effects = append(pending.Effects, "The report is removed at every site.")
	if item.HoldsUnsavedContent() {
		pending.Button = "Discard"
		pending.Effects = append(pending.Effects, "Its content is in no file and no version, and is deleted permanently.")
	}
	pending.apply = func(ctx context.Context) (api.Result, error) {
		return d.backend.DismissReport(ctx, api.DismissRequest{ID: item.ID})
	}
	return pending, nil
}

func (d *dashboard) describeResolution(item api.Conflict, resolution api.ResolveRequest) (*confirmation, error) {
	if err := resolution.Validate(item); err != nil {
		return nil, err
	}
	effect := map[string]string{
		api.KeepOriginal: "The copy is deleted at every site, and stays in its history.",
		api.KeepCopy:     "The copy replaces the original at every site, which stays in its history.",
		api.KeepBoth:     "The copy becomes an ordinary file.",
	}[resolution.Keep]
	original := "none"
	if item.Original != nil {
		original = item.Original.Describe()
	}
	return &confirmation{
		Path: item.Path, Button: "Keep " + resolution.Keep,
		Effects: []string{"Original: " + original + ".", "Copy: " + item.DescribeCopy() + ".", effect},
		apply:   func(ctx context.Context) (api.Result, error) { return d.backend.ResolveConflict(ctx, resolution) },
	}, nil
}
