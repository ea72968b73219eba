package cluster

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"sitefs/internal/storage/record"
)

// maxLogLineBytes bounds a line of a node's log.
const maxLogLineBytes = 16 << 20

// ListCorruptionReports returns the lines in which the nodes of this machine have logged corrupt data, after the node's name.
func (c *Cluster) ListCorruptionReports() (reports []string, err error) {
	pattern := []byte(record.ErrCorrupt.Error())
	for _, n := range c.nodes {
		log, err := os.Open(n.getPath(logFileName))
		if errors.Is(err, fs.ErrNotExist) { // Another machine runs the node.
			continue
		} else if err != nil {
			return nil, err
		}
		lines := bufio.NewScanner(log)
		lines.Buffer(make([]byte, 1<<20), maxLogLineBytes)
		for lines.Scan() {
			if bytes.Contains(lines.Bytes(), pattern) {
				reports = append(reports, n.name+": "+lines.Text())
			}
		}
		if err := errors.Join(lines.Err(), log.Close()); err != nil {
			return nil, fmt.Errorf("read the log of %s: %w", n.name, err)
		}
	}
	return reports, nil
}

// listControlURLs returns the control URL of every machine that runs nodes.
func (c *Cluster) listControlURLs() (urls []string) {
	if !c.hasHosts() {
		return []string{c.description.ControlURL}
	}
	for _, host := range c.options.Hosts {
		if host.Role != roleLoad {
			urls = append(urls, "http://"+formatAddress(host.Address, controlPort)+c.getControlPrefix())
		}
	}
	return urls
}

// ListCorruptionReports is Cluster.ListCorruptionReports of all machines that answer. The error names the others.
func (d Description) ListCorruptionReports(ctx context.Context) (reports []string, err error) {
	for _, url := range d.HostControlURLs {
		var hostReports []string
		err = errors.Join(err, FetchJSON(ctx, url+"/corruption", &hostReports))
		reports = append(reports, hostReports...)
	}
	return reports, err
}

// newJSONHandler answers with the result of getResult.
func newJSONHandler[T any](getResult func() (T, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		result, err := getResult()
		if err != nil {
			http.Error(response, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(response).Encode(result) // The client reports a truncated body.
	}
}
