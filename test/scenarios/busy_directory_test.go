package scenarios

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

var (
	busySeedCount = flag.Int("busy-seeds", 1, "number of seeds of TestBusyDirectoryStaysFresh")
	busyDuration  = flag.Duration("busy-duration", time.Minute, "simulated duration of its load")
	busyOutage    = flag.Duration("busy-outage", 75*time.Second, "duration of the outage of TestBusyDirectoryIsFreshSoonAfterAnOutage")
	busyLatency   = flag.Duration("busy-latency", 170*time.Millisecond, "one-way latency from its nearest site to the bucket")
)

// busyStyles holds the save styles of the history checker, by extension. {random} differs in each save.
var busyStyles = [...]struct {
	extension string
	steps     string
}{
	{".dwg", "write 1{random}.tmp; delete? {stem}.bak; rename {name} {stem}.bak; rename 1{random}.tmp {name}"},
	{".pln", "write 1{random}.tmp; rename 1{random}.tmp {name}"},
	{".docx", "write 1{random}.tmp; rename {name} 2{random}.tmp; rename 1{random}.tmp {name}; delete 2{random}.tmp"},
	{".psd", "write 1{random}.tmp; delete {name}; rename 1{random}.tmp {name}"},
	{".indd", "write {name}"},
	{".xlsx", "mkdir {name}.sb-{random}-1; write {name}.sb-{random}-1/1.tmp; rename {name} {name}.sb-{random}-1/2.tmp; " +
		"rename {name}.sb-{random}-1/1.tmp {name}; delete {name}.sb-{random}-1/2.tmp; delete {name}.sb-{random}-1"},
}

// busyDocument is a file of a busyDirectory. Its locks are channels, because waiting for a mutex stops the simulated clock.
type busyDocument struct {
	name, steps string
	// An editor of a serialized document holds editorLock, and saves only after loading latestContent.
	isSerialized  bool
	editorLock    chan struct{}
	latestContent string
	// saveLocks keep the editors of each site from loading in the middle of a save.
	saveLocks map[*gateway]chan struct{}
}

// busyDirectory is the history checker's load on its busiest directory.
type busyDirectory struct {
	*cluster
	documents []*busyDocument
	// maxPendingAges holds the greatest age of a pending change, by the result of classifyPending.
	maxPendingAges map[string]time.Duration
	// outageEndTime is the earliest time from which an age counts.
	outageEndTime time.Time
}

func newBusyDirectory(c *cluster, random *rand.Rand) *busyDirectory {
	const documentCount = 20
	b := &busyDirectory{cluster: c, maxPendingAges: map[string]time.Duration{}}
	for index := range documentCount {
		style, prefix := busyStyles[random.IntN(len(busyStyles))], [...]string{"contested", "serialized"}[index%2]
		document := &busyDocument{
			name: fmt.Sprint(prefix, index, style.extension), steps: style.steps, isSerialized: index%2 == 1,
			editorLock: make(chan struct{}, 1), latestContent: fmt.Sprint("first", index), saveLocks: map[*gateway]chan struct{}{},
		}
		for _, g := range c.gateways {
			document.saveLocks[g] = make(chan struct{}, 1)
		}
		b.documents = append(b.documents, document)
		c.runScript(fmt.Sprintf("A write %s %s", document.name, document.latestContent))
	}
	c.waitUntilConverged()
	return b
}

// drawDocument draws the document at index with a probability proportional to 1/(index+1).
func (b *busyDirectory) drawDocument(random *rand.Rand) *busyDocument {
	for {
		if index := random.IntN(len(b.documents)); random.IntN(index+1) == 0 {
			return b.documents[index]
		}
	}
}

// editDocument loads document, waits for editingTime and saves content.
func (b *busyDirectory) editDocument(g *gateway, editor client, document *busyDocument, editingTime time.Duration, content string) {
	if document.isSerialized {
		document.editorLock <- struct{}{}
		defer func() { <-document.editorLock }()
		editingTime = 0
	}
	document.saveLocks[g] <- struct{}{}
	loaded, err := editor.read(document.name)
	<-document.saveLocks[g]
	if !assert.NoError(b.t, err, "load of %s at %s", document.name, g.name) || document.isSerialized && string(loaded) != document.latestContent {
		return
	}
	time.Sleep(editingTime)
	document.saveLocks[g] <- struct{}{}
	assert.NoError(b.t, editor.runSaveSteps(strings.Split(strings.ReplaceAll(document.steps, "{random}", content), "; "), document.name, []byte(content)))
	<-document.saveLocks[g]
	if document.isSerialized {
		document.latestContent = content
	}
}

func (b *busyDirectory) runEditors(random *rand.Rand, duration time.Duration) {
	const editsPerSecond, editorsPerSite = 28, 75
	var editors sync.WaitGroup
	var activeEdits sync.Map
	for number := range editsPerSecond * int(duration.Seconds()) {
		g, document := b.gateways[random.IntN(len(b.gateways))], b.drawDocument(random)
		editor := g.getClient(fmt.Sprint("user", random.IntN(editorsPerSite)))
		editingTime := time.Duration(random.IntN(2)*random.IntN(2000)) * time.Millisecond
		if _, isActive := activeEdits.LoadOrStore(editor.identity.User+document.name, true); !isActive {
			editors.Go(func() {
				defer activeEdits.Delete(editor.identity.User + document.name)
				b.editDocument(g, editor, document, editingTime, fmt.Sprintf("%08x", number))
			})
		}
		if time.Sleep(time.Second / editsPerSecond); number%editsPerSecond == 0 {
			b.recordPendingAges()
		}
	}
	editors.Wait()
}

// recordPendingAges updates maxPendingAges, and returns the number of pending changes.
func (b *busyDirectory) recordPendingAges() (pendingCount int) {
	for _, g := range b.gateways {
		require.NoError(b.t, g.site.Replica.Read(func(view *replica.View) error {
			for _, change := range view.ListPending(math.MaxInt) {
				pendingCount++
				class := classifyPending(view, change.GetFile())
				age := min(time.Since(time.Unix(0, change.AcceptTime)), time.Since(b.outageEndTime))
				b.maxPendingAges[class] = max(b.maxPendingAges[class], age.Round(time.Second))
			}
			return nil
		}))
	}
	return pendingCount
}

func classifyPending(view *replica.View, file *record.FileChange) string {
	switch name := file.GetVersion().GetName(); {
	case file == nil || file.IsSuperseded || namespace.IsTemporary(name) || replica.IsBehindRemoval(view.GetQueue(replica.GetKey(file))):
		return "invisible"
	case strings.HasPrefix(name, "serialized"):
		return "serialized"
	}
	return "contested"
}

// checkConflictCopies fails the test if two conflict copies hold one save, or a serialized document has a copy.
func (b *busyDirectory) checkConflictCopies() (copyCount int) {
	reader, namesByContent := b.gateways[0].getClient("auditor"), map[string]string{}
	require.NoError(b.t, reader.walk("", func(name string, _ vfs.Info) error {
		if !strings.Contains(name, "(conflict ") || strings.HasSuffix(name, ".bak") {
			return nil
		}
		content, err := reader.read(name)
		assert.NotContains(b.t, name, "serialized", "needless conflict copy")
		assert.Empty(b.t, namesByContent[string(content)], "%q holds the same save", name)
		namesByContent[string(content)] = name
		return err
	}))
	return len(namesByContent)
}

// runBusyDirectory returns maxPendingAges. Without a sequencer, a commit takes about 4 s at the default of busyLatency.
func runBusyDirectory(t *testing.T, seed int, latency time.Duration) (maxPendingAges map[string]time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		b := newBusyDirectory(startCluster(t, false), random)
		for index, g := range b.gateways {
			g.link.change(func(faults *linkFaults) { faults.latency = latency + time.Duration(index)*50*time.Millisecond })
		}
		b.runEditors(random, *busyDuration)
		for deadline := time.Now().Add(5 * time.Minute); b.recordPendingAges() > 0 && time.Now().Before(deadline); {
			time.Sleep(time.Second)
		}
		b.runScript("A latency 0s; sync")
		var putCount int64
		for _, g := range b.gateways {
			putCount += g.link.entryPutCount.Load()
		}
		t.Logf("oldest pending changes: %v; %d puts, %d conflict copies", b.maxPendingAges, putCount, b.checkConflictCopies())
		maxPendingAges = b.maxPendingAges
	})
	return maxPendingAges
}

func TestBusyDirectoryStaysFresh(t *testing.T) {
	for seed := range *busySeedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			maxPendingAges := runBusyDirectory(t, seed, *busyLatency)
			assert.Less(t, maxPendingAges["serialized"], 30*time.Second)
			assert.Less(t, maxPendingAges["invisible"], time.Minute)
		})
	}
}

func TestBusyDirectoryIsFreshSoonAfterAnOutage(t *testing.T) {
	outageDuration := *busyOutage
	for seed := range *busySeedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				b := newBusyDirectory(startCluster(t, false), random)
				for index, g := range b.gateways {
					g.link.change(func(faults *linkFaults) { faults.latency = *busyLatency + time.Duration(index)*50*time.Millisecond })
				}
				for _, document := range b.documents {
					b.runScript("C read " + document.name + " => " + document.latestContent)
				}
				b.runScript("C partition")
				for index, document := range b.documents { // Only C can edit the serialized documents from now on.
					b.editDocument(b.gateways[2], b.gateways[2].getClient("owner"), document, 0, fmt.Sprintf("f%07x", index))
				}
				b.outageEndTime = time.Now().Add(outageDuration)
				time.AfterFunc(outageDuration, func() { b.gateways[2].link.change(func(faults *linkFaults) { faults.isPartitioned = false }) })
				b.runEditors(random, outageDuration+30*time.Second)
				for deadline := time.Now().Add(5 * time.Minute); b.recordPendingAges() > 0 && time.Now().Before(deadline); {
					time.Sleep(time.Second)
				}
				searchedChangeCount := b.gateways[2].site.Uploader.Statistics().SearchedChangeCount
				t.Logf("oldest pending changes: %v; %d searched changes", b.maxPendingAges, searchedChangeCount)
				assert.Less(t, searchedChangeCount, int64(50_000), "changes that searches for cycles visited under the directory's lock")
				assert.Less(t, b.maxPendingAges["serialized"], 30*time.Second)
			})
		})
	}
}
