package store_test

import (
	"context"
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"sitefs/internal/platform/testseed"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/store/storetest"
)

var faultCount = flag.Int("faults", 10, "number of faults in TestLinearizableUnderFaults")

// A register's value is the ETag of its key, or "" while the key is absent.
type registerInput struct {
	key           string
	newValue      string // Empty for a read.
	isConditional bool
	expectedValue string
}

type registerOutput struct {
	value                string
	isRefused, isUnknown bool
}

func newRegisterModel() porcupine.Model {
	return porcupine.Model{
		Partition: func(operations []porcupine.Operation) [][]porcupine.Operation {
			byKey := map[string][]porcupine.Operation{}
			for _, operation := range operations {
				key := operation.Input.(registerInput).key
				byKey[key] = append(byKey[key], operation)
			}
			return slices.Collect(maps.Values(byKey))
		},
		Init: func() any { return "" },
		Step: func(state, rawInput, rawOutput any) (bool, any) {
			input, output := rawInput.(registerInput), rawOutput.(registerOutput)
			switch {
			case input.newValue == "":
				return output.value == state, state
			case input.isConditional && input.expectedValue != state:
				return output.isRefused, state
			}
			return !output.isRefused, input.newValue
		},
	}
}

type history struct {
	startTime    time.Time
	mu           sync.Mutex
	operations   []porcupine.Operation
	acknowledged []acknowledgedPut
}

type acknowledgedPut struct {
	key     string
	version objectstore.Version
}

func getETag(body []byte) string { return fmt.Sprintf("%x", md5.Sum(body)) }

// runClient moves on to new keys as the history grows, which keeps each partition small.
func (h *history) runClient(ctx context.Context, client objectstore.Store) {
	lastValues := map[string]string{}
	for ctx.Err() == nil {
		input := registerInput{key: fmt.Sprint(h.getPutCount()/100 + rand.IntN(3))}
		operation := porcupine.Operation{Call: int64(time.Since(h.startTime))}
		var output registerOutput
		var version objectstore.Version
		var err error
		if rand.IntN(2) == 0 {
			var object objectstore.Object
			if object, err = client.Get(ctx, input.key, objectstore.GetOptions{}); err == nil {
				output.value = getETag(object.Body)
				lastValues[input.key] = output.value
			}
		} else {
			body := fmt.Appendf(nil, "%016x", rand.Uint64())
			if rand.IntN(20) == 0 {
				body = slices.Repeat(body, 9000) // A blob.
			}
			input.newValue, input.isConditional, input.expectedValue = getETag(body), rand.IntN(4) > 0, lastValues[input.key]
			var condition objectstore.Condition
			if input.isConditional {
				condition = objectstore.ExpectETag(input.expectedValue)
			}
			version, err = client.Put(ctx, input.key, body, condition)
		}
		output.isRefused, output.isUnknown = errors.Is(err, objectstore.ErrPreconditionFailed), err != nil && !objectstore.IsClassified(err)
		operation.Input, operation.Output, operation.Return = input, output, int64(time.Since(h.startTime))
		h.addOperation(operation, version)
		if output.isUnknown {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func (h *history) addOperation(operation porcupine.Operation, version objectstore.Version) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.operations = append(h.operations, operation)
	if version.ETag != "" {
		h.acknowledged = append(h.acknowledged, acknowledgedPut{operation.Input.(registerInput).key, version})
	}
}

func (h *history) getPutCount() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.acknowledged)
}

func (h *history) waitForPuts(t *testing.T) {
	t.Helper()
	expected := h.getPutCount() + 30
	storetest.WaitUntil(t, func() error {
		if putCount := h.getPutCount(); putCount < expected {
			return fmt.Errorf("%d puts were acknowledged, expected %d", putCount, expected)
		}
		return nil
	})
}

// resolveUnknown drops failed reads, and failed puts that left no version. The other failed puts may
// have taken effect at any time after their call.
func (h *history) resolveUnknown(stored map[string]acknowledgedPut) (operations []porcupine.Operation) {
	for _, operation := range h.operations {
		if input := operation.Input.(registerInput); operation.Output.(registerOutput).isUnknown {
			if _, isStored := stored[input.newValue]; !isStored {
				continue
			}
			operation.Return = math.MaxInt64
		}
		operations = append(operations, operation)
	}
	return operations
}

func injectFault(t *testing.T, random *rand.Rand, nodes []*nodeProcess, faultIndex int, oldDisks map[*nodeProcess]string, recorded *history) {
	node := nodes[waitUntilHealthy(nodes)]
	if random.IntN(2) == 0 {
		node = nodes[random.IntN(len(nodes))]
	}
	fault := []string{"kill", "pause", "old disk", "empty disk", "kill all"}[faultIndex%5]
	t.Logf("fault %d: %s, node %d", faultIndex, fault, node.config.Store.ID)
	switch fault {
	case "pause":
		node.sendSignal(syscall.SIGSTOP)
		recorded.waitForPuts(t)
		node.sendSignal(syscall.SIGCONT)
	case "kill all":
		for _, node := range nodes {
			node.kill()
		}
		saveDisks(t, nodes, oldDisks)
	default:
		node.kill()
		directory := node.config.Store.Directory
		if fault != "kill" {
			expectError(t, os.RemoveAll(directory), nil)
		}
		if fault == "old disk" {
			expectError(t, os.CopyFS(directory, os.DirFS(oldDisks[node])), nil)
		}
		if random.IntN(3) > 0 { // Otherwise the node returns before the others have noticed.
			recorded.waitForPuts(t)
		}
		node.start()
	}
	recorded.waitForPuts(t)
}

// saveDisks copies the directories of killed nodes and starts them again.
func saveDisks(t *testing.T, nodes []*nodeProcess, oldDisks map[*nodeProcess]string) {
	for _, node := range nodes {
		expectError(t, os.RemoveAll(oldDisks[node]), nil)
		oldDisks[node] = t.TempDir()
		expectError(t, os.CopyFS(oldDisks[node], os.DirFS(node.config.Store.Directory)), nil)
	}
	for _, node := range nodes {
		node.start()
	}
}

func TestLinearizableUnderFaults(t *testing.T) {
	nodes := startProcesses(t, 3, 100)
	oldDisks := map[*nodeProcess]string{}
	for _, node := range nodes {
		node.kill()
	}
	saveDisks(t, nodes, oldDisks)
	recorded := &history{startTime: time.Now()}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for index := range 6 {
		config := getClientConfig(nodes, index)
		config.Endpoints = config.Endpoints[:1] // Every node stays under load, including a stale one.
		client := storetest.NewClient(t, config)
		clients.Go(func() { recorded.runClient(ctx, client) })
	}
	random := testseed.NewRand(t)
	for faultIndex := range *faultCount {
		injectFault(t, random, nodes, faultIndex, oldDisks, recorded)
	}
	waitUntilHealthy(nodes)
	cancel()
	clients.Wait()

	stored := readAllVersions(t, storetest.NewClient(t, getClientConfig(nodes, rand.IntN(3))))
	for _, put := range recorded.acknowledged {
		if found := stored[put.version.ETag]; found.key != put.key || !found.version.Equal(put.version) {
			t.Fatalf("acknowledged put %+v is lost", put)
		}
	}
	operations := recorded.resolveUnknown(stored)
	t.Logf("checking %d operations, of which %d are acknowledged puts", len(operations), len(recorded.acknowledged))
	if result := porcupine.CheckOperationsTimeout(newRegisterModel(), operations, 5*time.Minute); result != porcupine.Ok {
		t.Fatalf("linearizability check returned %s, expected %s", result, porcupine.Ok)
	}
}

// readAllVersions verifies the body of every version and returns the versions by ETag.
func readAllVersions(t *testing.T, client objectstore.Store) map[string]acknowledgedPut {
	stored := map[string]acknowledgedPut{}
	for options := (objectstore.ListOptions{}); ; {
		page, err := client.ListVersions(t.Context(), options)
		expectError(t, err, nil)
		for _, info := range page.Objects {
			object, err := client.Get(t.Context(), info.Key, objectstore.GetOptions{VersionID: info.VersionID})
			if _, isDuplicate := stored[info.ETag]; err != nil || getETag(object.Body) != info.ETag || isDuplicate {
				t.Fatalf("version %+v is damaged or was applied twice: %v", info, err)
			}
			stored[info.ETag] = acknowledgedPut{info.Key, info.Version}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			return stored
		}
	}
}
