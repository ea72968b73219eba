package store_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/conformance"
	"sitefs/testbed/store/storetest"
)

// putObjects writes small bodies and blobs, and retries across elections.
func putObjects(t *testing.T, client objectstore.Store, bodies map[string][]byte, objectCount int) {
	t.Helper()
	for index := range objectCount {
		key, body := fmt.Sprint(len(bodies)), conformance.NewBody(byte(len(bodies)), []int{200 << 10, 10, 1000, 0}[index%4])
		storetest.WaitUntil(t, func() error { _, err := client.Put(t.Context(), key, body, objectstore.Condition{}); return err })
		bodies[key] = body
	}
}

func expectBodies(t *testing.T, cluster *storetest.Cluster, bodies map[string][]byte) {
	t.Helper()
	for _, node := range cluster.Nodes {
		node.WaitUntilHealthy()
	}
	for _, node := range cluster.Nodes {
		config := cluster.Config
		config.Endpoints = []string{node.Endpoint}
		client := storetest.NewClient(t, config)
		for key, body := range bodies {
			expectBody(t, client, key, "", body)
		}
	}
}

func TestSurvivesReplacementOfEveryDiskInTurn(t *testing.T) {
	for name, retainedEntryCount := range map[string]int{"FromLog": 0, "FromSnapshot": 4} {
		t.Run(name, func(t *testing.T) {
			cluster := storetest.Start(t, storetest.Options{NodeCount: 3, RetainedEntryCount: retainedEntryCount})
			client, bodies := storetest.NewClient(t, cluster.Config), map[string][]byte{}
			for _, node := range cluster.Nodes {
				putObjects(t, client, bodies, 8)
				node.Stop()
				expectError(t, os.RemoveAll(node.Directory), nil)
				putObjects(t, client, bodies, 8)
				node.Restart()
				node.WaitUntilHealthy()
			}
			for _, node := range cluster.Nodes {
				node.Stop()
			}
			for _, node := range cluster.Nodes {
				node.Restart()
			}
			expectBodies(t, cluster, bodies)
		})
	}
}

// Plain Raft loses the objects here: the two nodes that lack them would elect a leader.
func TestNodeWithOldDiskDoesNotFormMajorityWithLaggingNode(t *testing.T) {
	cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
	client, bodies := storetest.NewClient(t, cluster.Config), map[string][]byte{}
	restored, lagging, current := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	restored.Stop()
	oldDisk := t.TempDir()
	expectError(t, os.CopyFS(oldDisk, os.DirFS(restored.Directory)), nil)
	restored.Restart()
	restored.WaitUntilHealthy()
	lagging.Stop()
	putObjects(t, client, bodies, 8)
	restored.Stop()
	current.Stop()
	expectError(t, errors.Join(os.RemoveAll(restored.Directory), os.CopyFS(restored.Directory, os.DirFS(oldDisk))), nil)
	restored.Restart()
	lagging.Restart()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // Several election timeouts.
	defer cancel()
	for ctx.Err() == nil {
		if _, err := client.Get(ctx, "0", objectstore.GetOptions{}); err == nil || objectstore.IsClassified(err) {
			t.Fatalf("two stale nodes answered with error %v, expected no answer", err)
		}
	}
	current.Restart()
	expectBodies(t, cluster, bodies)
}
