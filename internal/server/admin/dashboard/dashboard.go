// Package dashboard renders the admin interface as HTML on the server. Its pages have no scripts and
// load nothing from elsewhere.
package dashboard

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/display"
	"sitefs/internal/server/admin/httpserver"
)

const rowsPerPage = 500

//go:embed assets
var assets embed.FS

// Backend is the part of the admin interface that the dashboard shows.
type Backend interface {
	GetStatus(context.Context, api.Empty) (api.Status, error)
	GetSeries(context.Context, api.Empty) ([]api.Sample, error)
	GetTransfers(context.Context, api.Empty) (api.Transfers, error)
	GetPathStatus(context.Context, api.PathRequest) (api.PathStatus, error)
	ListVersions(context.Context, api.PathRequest) ([]api.Version, error)
	RestoreVersion(context.Context, api.RestoreRequest) (api.Result, error)
	ListOpenFiles(context.Context, api.Empty) ([]api.OpenFile, error)
	ListEditors(context.Context, api.PathRequest) ([]api.Editor, error)
	CloseOpenFile(context.Context, api.IDRequest) (api.Result, error)
	ListConflicts(context.Context, api.Empty) ([]api.Conflict, error)
	ResolveConflict(context.Context, api.ResolveRequest) (api.Result, error)
	DismissReport(context.Context, api.DismissRequest) (api.Result, error)
	RecoverReport(context.Context, api.IDRequest) (api.Result, error)
}

type dashboard struct {
	backend    Backend
	server     *httpserver.Server
	sessions   *sessions
	templates  *template.Template
	sharePaths api.SharePaths
}

// page is the data of a template. Each template uses some of the fields.
type page struct {
	Name, Notice, Error string
	Status              api.Status
	Charts              []chart
	Transfers           api.Transfers
	Conflicts           []api.Conflict
	OpenFiles           []api.OpenFile
	Editors             []api.Editor
	Pager               pager
	// Path is the text of the page's search field.
	Path         string
	Confirmation *confirmation
	ReturnURL    string
	PathStatus   *api.PathStatus
	Versions     []api.Version
}

// AddRoutes serves the dashboard at the root of server.
func AddRoutes(server *httpserver.Server, siteName string, sharePaths api.SharePaths, backend Backend) {
	d := &dashboard{backend: backend, server: server, sessions: newSessions(siteName), sharePaths: sharePaths}
	d.templates = template.Must(template.New("").Funcs(template.FuncMap{
		"escape": display.Escape, "formatBytes": display.FormatBytes, "formatRate": display.FormatRate, "formatUsage": display.FormatUsage,
		"formatSeconds": display.FormatSeconds, "formatTime": display.FormatTime, "formatSaveTime": display.FormatSaveTime,
		"formatKind": func(kind string) string { return strings.ReplaceAll(kind, "_", " ") },
	}).ParseFS(assets, "assets/*.html"))
	for _, name := range []string{"style.css", "icon.svg"} {
		server.HandlePublic("GET /"+name, func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, assets, "assets/"+name)
		})
	}
	server.HandlePublic("POST /login", d.serveLogin)
	server.HandlePublic("POST /logout", d.serveLogout)
	d.addPage("GET /{$}", "overview", d.loadOverview)
	d.addPage("GET /conflicts", "conflicts", d.loadConflicts)
	d.addPage("GET /open-files", "open-files", d.loadOpenFiles)
	d.addPage("GET /file", "file", d.loadFile)
	d.addConfirmation("/conflicts", d.describeConflictAction)
	d.addConfirmation("/open-files", d.describeForceClose)
	d.addConfirmation("/file", d.describeRestore)
	server.HandlePublic("POST /confirm", d.serveConfirm)
}

func (d *dashboard) addPage(pattern, name string, load func(*http.Request, *page) error) {
	d.server.HandlePublic(pattern, func(writer http.ResponseWriter, request *http.Request) {
		session := d.sessions.find(request)
		if session == nil {
			d.render(writer, http.StatusUnauthorized, &page{Name: "login"})
			return
		}
		data, status := &page{Name: name, Path: request.FormValue("path")}, http.StatusOK
		if outcome := session.outcome.Swap(nil); outcome != nil {
			data.Notice, data.Error = outcome.notice, outcome.failure
		}
		var err error
		if data.Status, err = d.backend.GetStatus(request.Context(), api.Empty{}); err == nil {
			err = load(request, data)
		}
		if err != nil {
			data.Error, status = err.Error(), api.ConvertError(err).Status
		}
		d.render(writer, status, data)
	})
}

func (d *dashboard) render(writer http.ResponseWriter, status int, data *page) {
	var body bytes.Buffer
	if err := d.templates.ExecuteTemplate(&body, data.Name, data); err != nil {
		httpserver.WriteError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = body.WriteTo(writer)
}

// pager locates the shown rows in a table. Number, FirstRow and LastRow start at 1.
type pager struct {
	Number, FirstRow, LastRow, RowCount int
	PreviousURL, NextURL                string
}

// selectPage returns the rows of the page that the request's page parameter names, or of the nearest that exists.
func selectPage[T any](request *http.Request, rows []T) ([]T, pager) {
	number, _ := strconv.Atoi(request.FormValue("page"))
	number = max(1, min(number, (len(rows)+rowsPerPage-1)/rowsPerPage))
	formatURL := func(number int) string {
		return "?" + url.Values{"path": {request.FormValue("path")}, "page": {strconv.Itoa(number)}}.Encode()
	}
	result := pager{Number: number, FirstRow: (number-1)*rowsPerPage + 1, LastRow: min(len(rows), number*rowsPerPage), RowCount: len(rows)}
	if number > 1 {
		result.PreviousURL = formatURL(number - 1)
	}
	if result.LastRow < len(rows) {
		result.NextURL = formatURL(number + 1)
	}
	return rows[result.FirstRow-1 : result.LastRow], result
}

func (d *dashboard) loadOverview(request *http.Request, data *page) error {
	samples, err := d.backend.GetSeries(request.Context(), api.Empty{})
	if err != nil {
		return err
	}
	const shownChangeCount = 10
	data.Charts = buildCharts(samples)
	data.Transfers, err = d.backend.GetTransfers(request.Context(), api.Empty{})
	data.Transfers.Oldest = data.Transfers.Oldest[:min(len(data.Transfers.Oldest), shownChangeCount)]
	return err
}

func (d *dashboard) loadConflicts(request *http.Request, data *page) error {
	conflicts, err := d.backend.ListConflicts(request.Context(), api.Empty{})
	data.Status.ConflictCount = 0
	for _, item := range conflicts {
		if item.Kind != api.KindPossiblyOverwritten || item.IsRecoverable { // The status does not count the others either.
			data.Status.ConflictCount++
		}
	}
	conflicts = filterRows(conflicts, data.Path, d.sharePaths, func(item api.Conflict) ([]string, string) {
		return []string{item.Path, item.CopyPath}, strings.Join(item.ListUsers(), "\n")
	})
	data.Conflicts, data.Pager = selectPage(request, conflicts)
	return err
}

func (d *dashboard) loadOpenFiles(request *http.Request, data *page) error {
	files, err := d.backend.ListOpenFiles(request.Context(), api.Empty{})
	files = filterRows(files, data.Path, d.sharePaths, func(file api.OpenFile) ([]string, string) { return []string{file.Path}, file.User })
	editors, editorsErr := d.backend.ListEditors(request.Context(), api.PathRequest{})
	editors = filterRows(editors, data.Path, d.sharePaths, func(editor api.Editor) ([]string, string) { return []string{editor.Path}, editor.User })
	var editorPager pager
	data.OpenFiles, data.Pager = selectPage(request, files)
	if data.Editors, editorPager = selectPage(request, editors); len(editors) > len(files) { // The longer table has the pages.
		data.Pager = editorPager
	}
	return errors.Join(err, editorsErr)
}

func (d *dashboard) loadFile(request *http.Request, data *page) error {
	if data.Path == "" {
		return nil
	}
	status, err := d.backend.GetPathStatus(request.Context(), api.PathRequest{Path: data.Path})
	if err == nil {
		data.PathStatus = &status
	}
	if !status.IsDirectory { // A file in a removed directory has versions but no status.
		data.Versions, err = d.backend.ListVersions(request.Context(), api.PathRequest{Path: data.Path})
	}
	if data.PathStatus != nil || err == nil {
		data.Path = "/" + status.Path
	}
	return err
}
