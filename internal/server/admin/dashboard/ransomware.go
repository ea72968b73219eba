package dashboard

import (
	"context"
	"net/http"
	"strings"

	"sitefs/internal/server/admin/api"
)

// RansomwareBackend is the part of Backend for ransomware alerts.
type RansomwareBackend interface {
	ListRansomwareAlerts(context.Context, api.Empty) ([]api.RansomwareAlert, error)
	DismissRansomwareAlert(context.Context, api.IDRequest) (api.Result, error)
	ListBlocks(context.Context, api.Empty) (api.Blocks, error)
	BlockUser(context.Context, api.UserRequest) (api.Result, error)
	UnblockUser(context.Context, api.UserRequest) (api.Result, error)
}

type ransomwareRow struct {
	api.RansomwareAlert
	IsBlocked bool
}

func (d *dashboard) addRansomwareRoutes() {
	d.addPage("GET /ransomware", "ransomware", d.loadRansomware)
	d.addConfirmation("/ransomware", d.describeRansomwareAction)
}

func (d *dashboard) loadRansomware(request *http.Request, data *page) error {
	alerts, err := d.backend.ListRansomwareAlerts(request.Context(), api.Empty{})
	if err != nil {
		return err
	}
	blocks, err := d.backend.ListBlocks(request.Context(), api.Empty{})
	for _, alert := range alerts {
		row := ransomwareRow{RansomwareAlert: alert}
		for _, block := range blocks.Users {
			row.IsBlocked = row.IsBlocked || strings.EqualFold(block.User, alert.User)
		}
		data.RansomwareAlerts = append(data.RansomwareAlerts, row)
	}
	return err
}

func (d *dashboard) describeRansomwareAction(request *http.Request) (*confirmation, error) {
	alert, err := findRow(request, d.backend.ListRansomwareAlerts, api.Empty{}, func(alert api.RansomwareAlert) string { return alert.ID })
	pending, user := &confirmation{Subject: alert.User}, api.UserRequest{User: alert.User}
	var effect string
	switch request.FormValue("action") {
	case "block":
		pending.Button, effect = "Block", "The account's sessions end in every office, and it cannot log on."
		pending.apply = func(ctx context.Context) (api.Result, error) { return d.backend.BlockUser(ctx, user) }
	case "unblock":
		pending.Button, effect = "Unblock", "The account can log on again in every office."
		pending.apply = func(ctx context.Context) (api.Result, error) { return d.backend.UnblockUser(ctx, user) }
	default:
		pending.Button, effect = "Dismiss", "The alert is removed in every office. No file is restored, and a block stays."
		pending.apply = func(ctx context.Context) (api.Result, error) {
			return d.backend.DismissRansomwareAlert(ctx, api.IDRequest{ID: alert.ID})
		}
	}
	pending.Effects = []string{alert.Describe() + ".", effect}
	return pending, err
}
