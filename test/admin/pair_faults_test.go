package admin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/admin/webhook"
	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// editor is one workstation at the first site that creates a file and edits a document, in a loop.
type editor struct {
	f      *fixture
	client *smbclient.Client
	cancel context.CancelFunc
	group  sync.WaitGroup
	// versionCount counts the iterations whose saves were all acknowledged.
	versionCount atomic.Int64
	longestWait  time.Duration
}

const documentPath = "plan.dwg"

// getVersionContent makes every eighth version too large for the journal's records.
func getVersionContent(version int64) string {
	repeatCount := 1000
	if version%8 == 0 {
		repeatCount = 200_000
	}
	return strings.Repeat(fmt.Sprintf("%7d\n", version), repeatCount)
}

func (f *fixture) startEditor() *editor {
	ctx, cancel := context.WithCancel(f.t.Context())
	e := &editor{f: f, client: f.connect(0, "alice").client, cancel: cancel}
	e.group.Go(func() {
		for ctx.Err() == nil {
			startTime := time.Now()
			if err := workload.WaitUntil(f.t.Context(), timeout, e.saveNextVersion); err != nil {
				f.t.Error(err)
				return
			}
			e.longestWait = max(e.longestWait, time.Since(startTime))
			e.versionCount.Add(1)
			time.Sleep(pollInterval)
		}
	})
	f.t.Cleanup(e.group.Wait)
	e.waitForSaves()
	return e
}

func (e *editor) saveNextVersion() error {
	ctx, version := e.f.t.Context(), e.versionCount.Load()
	content := getVersionContent(version)
	if err := workload.Write(ctx, e.client, fmt.Sprint("sheet", version), workload.StyleInPlace, []byte(content)); err != nil {
		return err
	}
	return e.client.Run(ctx, timeout, func(share *smb2.Share) error {
		loaded, err := share.ReadFile(documentPath)
		if err != nil && !smbclient.IsNotFound(err) {
			return err
		}
		isCurrent := version == 0 || string(loaded) == getVersionContent(version-1) || string(loaded) == content // The latter is an unanswered attempt.
		assert.True(e.f.t, isCurrent, "read %.16q (%d bytes) after version %d was acknowledged", loaded, len(loaded), version-1)
		return workload.SaveFile(share, documentPath, workload.StyleRename, []byte(content))
	})
}

func (e *editor) waitForSaves() {
	e.f.t.Helper()
	expectedCount := e.versionCount.Load() + 3
	e.f.waitUntil("saves are accepted", func() bool { return e.versionCount.Load() >= expectedCount })
}

// requireNothingLost stops the editor, and expects its saves at both sites without any conflict copy or lost change.
func (e *editor) requireNothingLost() {
	e.f.t.Helper()
	e.waitForSaves()
	e.cancel()
	e.group.Wait()
	e.f.t.Logf("%d versions; the slowest took %s", e.versionCount.Load(), e.longestWait)
	for siteIndex := range 2 {
		reader := e.f.connect(siteIndex, "mallory")
		for version := range e.versionCount.Load() {
			reader.waitForContent(fmt.Sprint("sheet", version), getVersionContent(version))
		}
		reader.waitForContent(documentPath, getVersionContent(e.versionCount.Load()-1))
		for _, conflict := range query[[]api.Conflict](e.f, siteIndex, "conflicts") {
			assert.True(e.f.t, conflict.HoldsUnsavedContent(), "%+v", conflict)
		}
		for _, notice := range query[[]api.Conflict](e.f, siteIndex, "conflicts", "--auxiliary") { // The document has that of notices-1.
			assert.True(e.f.t, notice.Kind == api.KindUnprovenSave && notice.Path == documentPath, "%+v", notice)
		}
	}
}

func TestPairLosesNoSave(t *testing.T) {
	// Each step is "ACTION NODE", "serves MEMBER", "takeover MEMBER", "force MEMBER", "protected" or "saves". Saves must succeed after all but the first.
	for name, steps := range map[string]string{
		"EmptyDisks":     "kill site01a, serves site01b, empty-disk site01a, protected, empty-disk site01b, serves site01a",
		"OldDisks":       "snapshot-disk site01, protected, old-disk site01a, serves site01b, protected, old-disk site01b, serves site01a",
		"Pauses":         "pause site01a, serves site01b, resume site01a, protected, pause site01a, serves site01b, resume site01a",
		"Splits":         "split site01, saves, rejoin site01, protected, takeover site01a, protected, partition site01a, serves site01b, heal site01a",
		"RollingRestart": "stop site01b, serves site01a, start site01b, stop site01a, serves site01b, start site01a, takeover site01a",
		"ForcedAtOnce":   "partition site01, kill site01a, force site01b, start site01a, heal site01",
		"BothCrash":      "kill site01, start site01, protected, stop site01, start site01",
		"StoreOutage":    "partition site01, snapshot-disk site01, protected, old-disk site01a, serves site01b, protected, stop site01b, serves site01a, old-disk site01b, protected, heal site01",
	} {
		t.Run(name, func(t *testing.T) {
			f := newPairFixture(t)
			editor := f.startEditor()
			for step := range strings.SplitSeq(steps+", protected", ", ") {
				t.Log(time.Now().Format(time.StampMilli), step)
				switch action, node, _ := strings.Cut(step, " "); action {
				case "takeover":
					f.requireMemberExit(0, node, "pair", "takeover")
				case "force":
					f.requireMemberExit(0, node, "pair", "takeover", "--force")
				case "serves":
					f.waitUntilServing(node)
				case "protected":
					f.waitUntilProtected()
				case "saves":
				default:
					f.Apply(cluster.Action(action), node)
					continue
				}
				editor.waitForSaves()
			}
			editor.requireNothingLost()
		})
	}
}

func TestTakeoverInAnOutageNeedsForceAndKeepsCacheBasesAndBlocks(t *testing.T) {
	f := newPairFixture(t)
	alice, colleague, model := f.connect(0, "alice"), f.connect(1, "alice"), generateContent(5<<20)
	colleague.save("model.rvt", model, "plan.dwg", "first")
	alice.waitForContent("model.rvt", model, "plan.dwg", "first")
	colleague.save("plan.dwg", "colleague's edit")
	require.NoError(t, workload.WaitForSize(t.Context(), alice.client, "plan.dwg", int64(len("colleague's edit")), timeout))
	f.Apply(cluster.Partition, "site01")
	backlog := generateContent(20 << 20)
	alice.save("backlog.rvt", backlog)
	f.requireExit(3, 0, "block", "mallory", "--timeout", "1ms")

	f.Apply(cluster.Kill, memberA)
	f.waitUntil("the standby asks for force", func() bool { return f.getPairStatus(memberB).NeedsForce })
	require.Contains(t, f.requireMemberExit(1, memberB, "pair", "takeover"), "--force")
	require.Error(t, cluster.NewTCPProbe(f.getMember(memberB).SMBAddress)(t.Context()))
	f.requireMemberExit(0, memberB, "pair", "takeover", "--force")
	f.waitUntilServing(memberB)

	alice.waitForContent("model.rvt", model, "backlog.rvt", backlog)
	require.Error(t, f.connect(0, "mallory").client.Connect(t.Context(), timeout))
	alice.save("plan.dwg", "stale edit")
	f.Apply(cluster.Heal, "site01")
	colleague.waitForContent("backlog.rvt", backlog, "plan.dwg", "stale edit", "plan (conflict site02).dwg", "colleague's edit")
}

func (f *fixture) connectToMember(name string) workstation {
	client := f.connect(0, "alice").client.Relocate(f.getMember(name).SMBAddress)
	f.t.Cleanup(client.Close)
	return workstation{f.t, client}
}

func TestBothMembersServeAndBothEditsSurvive(t *testing.T) {
	f := newPairFixture(t)
	first, second, observer := f.connectToMember(memberA), f.connectToMember(memberB), f.connect(1, "mallory")
	first.save("plan.dwg", "base")
	observer.waitForContent("plan.dwg", "base")
	f.Apply(cluster.Partition, memberA)
	f.waitUntilServing(memberB)
	second.waitForContent("plan.dwg", "base")
	first.save("plan.dwg", "edit at a", "only-a.txt", "a")
	second.save("plan.dwg", "edit at b", "only-b.txt", "b")
	f.Apply(cluster.Heal, memberA)
	f.waitUntilProtected()
	for _, reader := range []workstation{observer, f.connect(0, "mallory")} {
		reader.waitForContent("only-a.txt", "a", "only-b.txt", "b", "plan.dwg", "edit at b", "plan (conflict site01).dwg", "edit at a")
	}
}

func TestMemberThatMissedSavesDoesNotAnswer(t *testing.T) {
	f := newPairFixture(t)
	direct := f.connectToMember(memberA)
	direct.save("plan.dwg", "old")
	f.Apply(cluster.Pause, memberA)
	f.waitUntilServing(memberB)
	editor := f.connect(0, "alice")
	editor.waitForContent("plan.dwg", "old")
	f.Apply(cluster.Partition, memberB)
	editor.save("plan.dwg", "new")
	f.Apply(cluster.Kill, memberB)

	f.Apply(cluster.Resume, memberA)
	require.Error(t, workload.WaitForContent(t.Context(), direct.client, "plan.dwg", []byte("old"), 0))
	f.waitUntil("the outdated member asks for force", func() bool { return f.getPairStatus(memberA).NeedsForce })
	require.False(t, f.getPairStatus(memberA).IsServing)
	f.Apply(cluster.Heal, memberB)
	f.Apply(cluster.Start, memberB)
	require.NoError(t, workload.WaitForContent(t.Context(), editor.client, "plan.dwg", []byte("new"), 0))
}

func TestPairThatLostBothDisksServesWhatIsStored(t *testing.T) {
	f := newPairFixture(t)
	f.Apply(cluster.SnapshotDisk, "site01")
	f.connect(0, "alice").save("plan.dwg", "stored")
	f.connect(1, "alice").waitForContent("plan.dwg", "stored")
	for _, action := range []cluster.Action{cluster.OldDisk, cluster.EmptyDisk} {
		f.Apply(action, "site01")
		require.NoError(t, workload.WaitForContent(t.Context(), f.connect(0, "alice").client, "plan.dwg", []byte("stored"), 0))
	}
}

func TestStandbyThatLostPeerAndStoreUploadsWithoutServing(t *testing.T) {
	f := newPairFixture(t)
	f.Apply(cluster.Partition, "site01")
	f.connect(0, "alice").save("plan.dwg", "unstored")
	f.Apply(cluster.Kill, memberA)
	f.waitUntil("the standby is uncertain", func() bool {
		log, err := os.ReadFile(filepath.Join(filepath.Dir(f.getMember(memberB).ConfigFile), "log"))
		return err == nil && strings.Contains(string(log), "mark the copy as uncertain")
	})
	f.waitUntil("the webhook has fired", func() bool { return len(f.listEvents(webhook.TypeCheckFailed)) > 0 })
	require.Contains(t, f.listEvents(webhook.TypeCheckFailed)[0].Text, "takeover --force")
	f.Apply(cluster.Heal, "site01")
	f.connect(1, "alice").waitForContent("plan.dwg", "unstored")
	require.True(t, f.getPairStatus(memberB).NeedsForce)
}
