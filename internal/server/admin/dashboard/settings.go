package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/settings"
	"sitefs/internal/server/smb/auth"
)

// SettingsBackend is the part of Backend for the firm's settings.
type SettingsBackend interface {
	GetSettings(context.Context, api.SettingsRequest) (api.Settings, error)
	ChangeSettings(context.Context, api.SettingsChange) (api.SettingsResult, error)
	RestoreSettings(context.Context, api.SettingsRestoration) (api.SettingsResult, error)
}

type settingsPage struct {
	api.Settings
	Rows []settingRow
	// Form is nil on the page that lists the settings.
	Form *settingForm
}

type settingRow struct {
	settings.Entry
	// Query is that of the row's form.
	Query url.Values
}

// settingForm is one setting that is being added or edited. Its fields are in the page's query, so a refused form keeps its input.
type settingForm struct {
	api.Setting
	BaseVersion uint64
	IsNew       bool
	Comment     string
}

func (d *dashboard) addSettingsRoutes() {
	d.addPage("GET /settings", "settings", d.loadSettings)
	d.addPage("GET /settings/edit", "edit-setting", func(request *http.Request, data *page) error {
		form, err := parseSettingForm(request)
		data.Settings = &settingsPage{Form: form}
		return err
	})
	d.server.HandlePublic("POST /settings/edit", d.serveSettingForm)
	d.addConfirmation("/settings", d.describeSettingsAction)
}

func (d *dashboard) loadSettings(request *http.Request, data *page) error {
	current, err := d.backend.GetSettings(request.Context(), api.SettingsRequest{Version: request.FormValue("version")})
	if err != nil {
		return err
	}
	var rows []settingRow
	for _, setting := range current.Entries {
		entry := settings.Entry(setting)
		if strings.Contains(strings.ToLower(entry.DescribeName()+"\n"+entry.DescribeValue()), strings.ToLower(strings.TrimSpace(data.Path))) {
			rows = append(rows, settingRow{entry, settingForm{Setting: setting, BaseVersion: current.Version}.encode()})
		}
	}
	data.Settings = &settingsPage{Settings: current}
	data.Settings.Rows, data.Pager = selectPage(request, rows)
	return nil
}

// listFlags maps the name of each check box to its field.
func (f *settingForm) listFlags() map[string]*bool {
	return map[string]*bool{
		"is_new": &f.IsNew, "read_only": &f.ReadOnly, "require_encryption": &f.RequireEncryption, "hide_unreadable": &f.HideUnreadable,
		"share_modes_between_offices": &f.ShareModesBetweenOffices, "copy_ambiguous_saves": &f.CopyAmbiguousSaves, "block_ransomware": &f.BlockRansomware,
	}
}

// encode omits the password.
func (f settingForm) encode() url.Values {
	query := url.Values{"base_version": {strconv.FormatUint(f.BaseVersion, 10)}}
	for name, text := range map[string]string{"kind": f.Kind, "name": f.Name, "share_volume": f.Volume, "share_path": f.Path, "groups": f.FormatGroups(), "comment": f.Comment} {
		if text != "" {
			query.Set(name, text)
		}
	}
	for name, isSet := range f.listFlags() {
		if *isSet {
			query.Set(name, "on")
		}
	}
	return query
}

// FormatGroups separates the groups by commas, which no account name has.
func (f settingForm) FormatGroups() string { return strings.Join(f.Groups, ", ") }

func parseNumber(request *http.Request, name string) (uint64, error) {
	number, err := strconv.ParseUint(request.FormValue(name), 10, 64)
	if err != nil {
		return 0, api.Errorf(http.StatusBadRequest, "%s is %.40q, expected a number", name, request.FormValue(name))
	}
	return number, nil
}

func parseSettingForm(request *http.Request) (_ *settingForm, err error) {
	form := &settingForm{Comment: request.FormValue("comment"), Setting: api.Setting{
		Kind: request.FormValue("kind"), Name: request.FormValue("name"), Volume: request.FormValue("share_volume"), Path: request.FormValue("share_path"),
	}}
	for group := range strings.FieldsFuncSeq(request.FormValue("groups"), func(character rune) bool { return character == ',' }) {
		form.Groups = append(form.Groups, strings.TrimSpace(group))
	}
	for name, isSet := range form.listFlags() {
		*isSet = request.FormValue(name) != ""
	}
	if password := request.PostFormValue("password"); password != "" {
		form.NTHash = fmt.Sprintf("%x", auth.HashPassword(password))
	}
	if form.BaseVersion, err = parseNumber(request, "base_version"); err != nil {
		return nil, err
	}
	return form, nil
}

func (d *dashboard) serveSettingForm(writer http.ResponseWriter, request *http.Request) {
	returnURL := "/settings"
	if session := d.sessions.find(request); session != nil {
		var result api.SettingsResult
		form, err := parseSettingForm(request)
		if err == nil { // The second click of a double click cancels the first request.
			if result, err = d.saveSetting(context.WithoutCancel(request.Context()), form); err != nil && api.ConvertError(err).Status != http.StatusConflict {
				returnURL = "/settings/edit?" + form.encode().Encode()
			}
		}
		if err != nil {
			session.outcome.Store(&outcome{failure: err.Error()})
		} else {
			session.outcome.Store(&outcome{notice: result.Message})
		}
	}
	d.redirect(writer, request, returnURL)
}

func (d *dashboard) saveSetting(ctx context.Context, form *settingForm) (api.SettingsResult, error) {
	current, err := d.backend.GetSettings(ctx, api.SettingsRequest{})
	if err != nil {
		return api.SettingsResult{}, err
	}
	if form.IsNew && slices.ContainsFunc(current.Entries, func(existing api.Setting) bool { // ChangeSettings finds a later one.
		return settings.Entry(form.Setting).Replaces(settings.Entry(existing)) && !existing.IsRemoved && existing.Version <= form.BaseVersion
	}) {
		return api.SettingsResult{}, api.Errorf(http.StatusBadRequest, "The %s exists. Choose another name, or edit it.", settings.Entry(form.Setting).DescribeName())
	}
	return d.backend.ChangeSettings(ctx, api.SettingsChange{BaseVersion: &form.BaseVersion, Entries: []api.Setting{form.Setting}, Comment: form.Comment})
}

func (d *dashboard) describeSettingsAction(request *http.Request) (*confirmation, error) {
	form, err := parseSettingForm(request)
	if err != nil {
		return nil, err
	}
	if request.FormValue("restore") != "" {
		return d.describeSettingsRestoration(request, form.BaseVersion)
	}
	form.IsRemoved = true
	effects := []string{"It stops applying in every office, also where a configuration file has it."}
	if form.Kind == settings.KindShare || form.Kind == settings.KindUser {
		effects = append(effects, "Its open files are closed. No file is deleted, and unflushed writes are kept as cut-off saves.")
	}
	return &confirmation{
		Subject: settings.Entry(form.Setting).DescribeName(), Button: "Remove", Effects: effects,
		apply: func(ctx context.Context) (api.Result, error) {
			result, err := d.backend.ChangeSettings(ctx, api.SettingsChange{BaseVersion: &form.BaseVersion, Entries: []api.Setting{form.Setting}})
			return api.Result{Message: result.Message}, err
		},
	}, nil
}

func (d *dashboard) describeSettingsRestoration(request *http.Request, baseVersion uint64) (*confirmation, error) {
	restored, err := d.backend.GetSettings(request.Context(), api.SettingsRequest{Version: request.FormValue("restore")})
	return &confirmation{
		Subject: fmt.Sprintf("version %d of the settings", restored.Version), Button: "Restore",
		Effects: append([]string{"Every office gets these changes, and the current version stays in the history."}, restored.Differences...),
		apply: func(ctx context.Context) (api.Result, error) {
			result, err := d.backend.RestoreSettings(ctx, api.SettingsRestoration{Version: &restored.Version, BaseVersion: &baseVersion})
			return api.Result{Message: result.Message}, err
		},
	}, err
}
