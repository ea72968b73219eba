package store_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"sitefs/internal/storage/objectstore/s3store"
	"sitefs/testbed/store"
	"sitefs/testbed/store/storetest"
)

// nodeConfigVariable makes the test binary run one store node, so that tests can kill and pause it.
const nodeConfigVariable = "SITEFS_TEST_STORE_NODE"

type processConfig struct {
	Store     store.Config
	S3Address string
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(nodeConfigVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, serveNode(encoded))
		os.Exit(1)
	}
	m.Run()
}

func serveNode(encoded string) error {
	var config processConfig
	if err := json.Unmarshal([]byte(encoded), &config); err != nil {
		return err
	}
	config.Store.Logger = slog.Default().With("store", config.Store.ID)
	s3Listener, s3Err := net.Listen("tcp", config.S3Address)
	peerListener, peerErr := net.Listen("tcp", config.Store.Peers[config.Store.ID-1])
	if err := errors.Join(s3Err, peerErr); err != nil {
		return err
	}
	return store.Serve(context.Background(), config.Store, s3Listener, peerListener)
}

type nodeProcess struct {
	t       testing.TB
	config  processConfig
	command *exec.Cmd
}

// reserveAddress returns a loopback address that stays free for a listener while nothing listens: it
// is bound with SO_REUSEADDR, which keeps the kernel from assigning its port to anyone else.
func reserveAddress(t testing.TB) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	err = errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1), syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, nameErr := syscall.Getsockname(socket)
	if err = errors.Join(err, nameErr); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port)
}

func startProcesses(t testing.TB, nodeCount, retainedEntryCount int) (nodes []*nodeProcess) {
	var peers []string
	for range nodeCount {
		peers = append(peers, reserveAddress(t))
	}
	for index := range nodeCount {
		node := &nodeProcess{t: t, config: processConfig{S3Address: reserveAddress(t), Store: store.Config{
			ID: index + 1, Directory: t.TempDir(), Peers: peers, RetainedEntryCount: retainedEntryCount,
			Bucket: storetest.Bucket, AccessKey: storetest.AccessKey, SecretKey: storetest.SecretKey,
		}}}
		node.start()
		t.Cleanup(node.kill)
		nodes = append(nodes, node)
	}
	waitUntilHealthy(nodes)
	return nodes
}

func (n *nodeProcess) start() {
	encoded, err := json.Marshal(n.config)
	n.command = exec.Command(os.Args[0])
	n.command.Env = append(os.Environ(), nodeConfigVariable+"="+string(encoded))
	n.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if _, isTest := n.t.(*testing.T); isTest {
		n.command.Stderr = n.t.Output()
	}
	if err = errors.Join(err, n.command.Start()); err != nil {
		n.t.Fatal(err)
	}
}

func (n *nodeProcess) sendSignal(signal syscall.Signal) {
	if err := n.command.Process.Signal(signal); err != nil {
		n.t.Errorf("send %v to node %d: %v", signal, n.config.Store.ID, err)
	}
}

// kill fails the test if the process had already exited by itself.
func (n *nodeProcess) kill() {
	if n.command.ProcessState != nil {
		return
	}
	n.sendSignal(syscall.SIGKILL)
	if err := n.command.Wait(); n.command.ProcessState.Exited() {
		n.t.Errorf("node %d exited by itself: %v", n.config.Store.ID, err)
	}
}

func (n *nodeProcess) getHealth() (health store.Health, err error) {
	response, err := http.Get("http://" + n.config.S3Address + "/_testbed/health")
	if err != nil {
		return health, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&health) // The body of a 503 is not JSON.
	return health, err
}

// waitUntilHealthy returns the index of the leader once all nodes are healthy.
func waitUntilHealthy(nodes []*nodeProcess) (leaderIndex int) {
	for index, node := range nodes {
		storetest.WaitUntil(node.t, func() error {
			health, err := node.getHealth()
			if health.IsLeader {
				leaderIndex = index
			}
			return err
		})
	}
	return leaderIndex
}

// getClientConfig prefers the node with firstIndex.
func getClientConfig(nodes []*nodeProcess, firstIndex int) s3store.Config {
	config := s3store.Config{Bucket: storetest.Bucket, AccessKeyID: storetest.AccessKey, SecretAccessKey: storetest.SecretKey, PathStyle: true}
	for offset := range nodes {
		config.Endpoints = append(config.Endpoints, "http://"+nodes[(firstIndex+offset)%len(nodes)].config.S3Address)
	}
	return config
}
