package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"sitefs/testbed/link"
)

// startControlServer serves faults and link counters under a secret path, so
// that only readers of cluster.json can use them.
func (c *Cluster) startControlServer() error {
	address := "127.0.0.1:0"
	if c.hasHosts() {
		address = formatAddress(c.getLocalAddress(), controlPort)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	prefix := c.getControlPrefix()
	c.description.ControlURL = "http://" + listener.Addr().String() + prefix
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+prefix+"/fault", func(response http.ResponseWriter, request *http.Request) {
		if err := c.ApplyFault(request.Context(), Action(request.FormValue("action")), request.FormValue("node")); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
		}
	})
	mux.HandleFunc("GET "+prefix+"/crashes", func(response http.ResponseWriter, _ *http.Request) {
		if err := c.CheckForCrashes(); err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
		}
	})
	c.description.HostControlURLs = c.listControlURLs()
	mux.HandleFunc("GET "+prefix+"/corruption", newJSONHandler(c.ListCorruptionReports))
	mux.HandleFunc("GET "+prefix+"/notices", newJSONHandler(c.listNotices))
	for index, siteLink := range c.siteLinks {
		if path := getCountersPath(FormatSiteName(index)); siteLink != nil {
			mux.HandleFunc("GET "+prefix+path, link.NewCountersHandler(siteLink))
			c.description.Sites[index].LinkCountersURL = c.description.ControlURL + path
		}
	}
	c.controlServer = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = c.controlServer.Serve(listener) }()
	return nil
}

func (c *Cluster) getControlPrefix() string { return "/" + deriveSecret(c.state.FeedSecret, "control") }

func getCountersPath(siteName string) string { return "/links/" + siteName }

// ApplyFault asks the testbed that runs the described cluster to apply action to the node called name.
func (d Description) ApplyFault(ctx context.Context, action Action, name string) error {
	if d.ControlURL == "" {
		return errors.New("cluster description has no control_url, so it does not accept faults")
	}
	query := url.Values{"action": {string(action)}, "node": {name}}
	return sendRequest(ctx, http.MethodPost, d.ControlURL+"/fault?"+query.Encode(), nil, nil)
}

// CheckForCrashes is Cluster.CheckForCrashes for another process. Without a ControlURL it returns nil.
func (d Description) CheckForCrashes(ctx context.Context) error {
	if d.ControlURL == "" {
		return nil
	}
	return FetchJSON(ctx, d.ControlURL+"/crashes", nil)
}

// FetchJSON decodes the body of url into result. A nil result checks the status only.
func FetchJSON(ctx context.Context, url string, result any) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return sendRequest(ctx, http.MethodGet, url, nil, result)
}

func sendRequest(ctx context.Context, method, url string, body io.Reader, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	// The transport has no proxy and keeps no connection to a node that may be killed.
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, request.URL.Host, errors.Unwrap(err)) // The full URL may hold the secret.
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s (HTTP %d)", strings.TrimSpace(string(message)), response.StatusCode)
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
