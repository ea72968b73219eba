package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
)

// Conflict is a part of one entry of `sitefs conflicts --json`.
type Conflict struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	Path string `json:"path"`
}

// Notices is what the gateways have told their users and administrators.
type Notices struct {
	// Conflicts is the output of `sitefs conflicts`, and AuxiliaryNotices that of `sitefs conflicts --auxiliary`.
	Conflicts        []Conflict `json:"conflicts"`
	AuxiliaryNotices []Conflict `json:"auxiliary_notices"`
	// MessageCount counts the messages to authors since the cluster's start, if HasMessages is set.
	MessageCount int64 `json:"message_count"`
	HasMessages  bool  `json:"has_messages"`
}

// startMessageServer counts the messages of this machine's gateways, which get its URL as portal.webhook_url.
func (c *Cluster) startMessageServer() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { c.messageCount.Add(1) }), ReadHeaderTimeout: probeTimeout}
	go func() { _ = server.Serve(listener) }()
	context.AfterFunc(c.lifetime, func() { _ = server.Close() })
	c.options.GatewayConfig = append(slices.Clip(c.options.GatewayConfig), fmt.Sprintf(`portal.webhook_url = "http://%s"`, listener.Addr()))
	return nil
}

// listNotices asks the first of this machine's gateways that answers, since each lists the conflicts of all sites.
func (c *Cluster) listNotices() (notices Notices, err error) {
	notices = Notices{MessageCount: c.messageCount.Load(), HasMessages: c.options.CountsMessages}
	for _, gateway := range c.gateways {
		if err = c.listConflicts(gateway, &notices.Conflicts); err == nil {
			return notices, c.listConflicts(gateway, &notices.AuxiliaryNotices, "--auxiliary")
		}
	}
	return notices, err
}

func (c *Cluster) listConflicts(gateway *node, conflicts *[]Conflict, flags ...string) error {
	ctx, cancel := context.WithTimeout(c.lifetime, probeTimeout/3)
	defer cancel()
	command := c.NewProductCommand(ctx, append([]string{"conflicts", "--json", "--config", gateway.getPath(configFileName)}, flags...)...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("sitefs conflicts at %s: %w: %s", gateway.name, err, &diagnostics)
	}
	return json.Unmarshal(output, conflicts)
}

// ListNotices returns the notices of all machines together.
func (d Description) ListNotices(ctx context.Context) (total Notices, err error) {
	for _, url := range d.HostControlURLs {
		var notices Notices
		err = errors.Join(err, FetchJSON(ctx, url+"/notices", &notices))
		total.Conflicts, total.AuxiliaryNotices = append(total.Conflicts, notices.Conflicts...), append(total.AuxiliaryNotices, notices.AuxiliaryNotices...)
		total.MessageCount, total.HasMessages = total.MessageCount+notices.MessageCount, total.HasMessages || notices.HasMessages
	}
	total.Conflicts, total.AuxiliaryNotices = removeDuplicates(total.Conflicts), removeDuplicates(total.AuxiliaryNotices)
	return total, err
}

func removeDuplicates(conflicts []Conflict) []Conflict {
	slices.SortFunc(conflicts, func(a, b Conflict) int { return strings.Compare(a.ID, b.ID) })
	return slices.CompactFunc(conflicts, func(a, b Conflict) bool { return a.ID == b.ID })
}
