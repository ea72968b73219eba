// Package storetest runs the stand-in store inside a Go test.
package storetest

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/store"
)

// The bucket and credentials of every cluster.
const (
	Bucket    = "sitefs"
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key"
)

// Options selects the kind of cluster. The zero value is one node with plain HTTP.
type Options struct {
	NodeCount             int
	UseTLS                bool
	Latency               time.Duration
	RetainedEntryCount    int
	RequestBytesPerSecond uint64
}

// Cluster is a stand-in store on loopback ports. It stops when the test ends.
type Cluster struct {
	Nodes []*Node
	// Config reaches the versioned bucket through all nodes.
	Config s3store.Config
}

// Node is one member of a Cluster.
type Node struct {
	Endpoint  string
	Directory string

	t       testing.TB
	config  store.Config
	address string
	client  *http.Client
	stop    func()
}

// Start returns a cluster whose nodes are all ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := &Cluster{Config: s3store.Config{Bucket: Bucket, AccessKeyID: AccessKey, SecretAccessKey: SecretKey, PathStyle: true}}
	scheme, client := "http", &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var tlsConfig *tls.Config
	if options.UseTLS {
		scheme = "https"
		tlsConfig, client, cluster.Config.CAFile = createCertificate(t)
	}
	var s3Listeners, peerListeners []net.Listener
	var peers []string
	for index := range max(1, options.NodeCount) {
		s3Listeners, peerListeners = append(s3Listeners, listen(t, "127.0.0.1:0")), append(peerListeners, listen(t, "127.0.0.1:0"))
		peers = append(peers, peerListeners[index].Addr().String())
	}
	for index, listener := range s3Listeners {
		node := &Node{Endpoint: scheme + "://" + listener.Addr().String(), Directory: t.TempDir(), t: t, address: listener.Addr().String(), client: client}
		node.config = store.Config{
			ID: index + 1, Directory: node.Directory, Peers: peers, Bucket: Bucket, AccessKey: AccessKey, SecretKey: SecretKey,
			Latency: options.Latency, TLS: tlsConfig, RetainedEntryCount: options.RetainedEntryCount, RequestBytesPerSecond: options.RequestBytesPerSecond,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("store", index+1),
		}
		node.serve(listener, peerListeners[index])
		t.Cleanup(node.Stop)
		cluster.Nodes, cluster.Config.Endpoints = append(cluster.Nodes, node), append(cluster.Config.Endpoints, node.Endpoint)
	}
	for _, node := range cluster.Nodes {
		node.WaitUntilHealthy()
	}
	return cluster
}

// NewClient returns a client for config that is closed when the test ends.
func NewClient(t testing.TB, config s3store.Config) *s3store.Store {
	t.Helper()
	client, err := s3store.New(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// Stop stops the node, if it is running.
func (n *Node) Stop() { n.stop() }

// Restart starts a stopped node on the same addresses and directory. It does not wait for it.
func (n *Node) Restart() {
	n.serve(listen(n.t, n.address), listen(n.t, n.config.Peers[n.config.ID-1]))
}

// GetHealth returns the node's health, or an error if it cannot serve.
func (n *Node) GetHealth() (health store.Health, err error) {
	err = n.callControl(http.MethodGet, "health", nil, &health)
	return health, err
}

// WaitUntilHealthy fails the test if the node cannot serve within a minute.
func (n *Node) WaitUntilHealthy() {
	n.t.Helper()
	WaitUntil(n.t, func() error { _, err := n.GetHealth(); return err })
}

// GetCounts returns the requests that the node has served.
func (n *Node) GetCounts() []store.Count {
	n.t.Helper()
	var counts store.Counts
	if err := n.callControl(http.MethodGet, "counts", nil, &counts); err != nil {
		n.t.Fatal(err)
	}
	return counts.Counts
}

// SetFaults replaces the node's injected faults.
func (n *Node) SetFaults(faults store.Faults) {
	n.t.Helper()
	if err := n.callControl(http.MethodPost, "faults", faults, &faults); err != nil {
		n.t.Fatal(err)
	}
}

// WaitUntil polls check until it returns nil, and fails the test after a minute.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout: %v", err)
		}
	}
}

func (n *Node) serve(s3Listener, peerListener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		if err := store.Serve(ctx, n.config, s3Listener, peerListener); err != nil {
			n.t.Errorf("store node %d: %v", n.config.ID, err)
		}
	})
	n.stop = func() { cancel(); task.Wait() }
}

func (n *Node) callControl(method, name string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	request, err := http.NewRequest(method, n.Endpoint+"/_testbed/"+name, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := n.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s of node %d: status %d", name, n.config.ID, response.StatusCode)
	}
	return json.NewDecoder(response.Body).Decode(output)
}

func listen(t testing.TB, address string) (listener net.Listener) {
	t.Helper()
	// An outgoing connection may hold the port of a stopped node for a moment.
	WaitUntil(t, func() (err error) { listener, err = net.Listen("tcp", address); return err })
	return listener
}

// createCertificate reuses the loopback certificate of package httptest.
func createCertificate(t testing.TB) (config *tls.Config, client *http.Client, caFile string) {
	t.Helper()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	caFile = filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: server.TLS.Certificates}, server.Client(), caFile
}
