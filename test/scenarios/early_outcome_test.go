package scenarios

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// storeWithoutOutcome has A run save, whose put the sequencer makes before both lose the store. The outcome then reaches the
// feed only through a resolver, after at least 5 s.
func (c *cluster) storeWithoutOutcome(save string) {
	c.sequencerLink.change(func(faults *linkFaults) { faults.refusesPutsAfterEntry = true })
	c.runScript("A " + save + "; wait 200ms; A partition")
}

func (c *cluster) healSequencerAndWriter() {
	c.sequencerLink.change(func(faults *linkFaults) { *faults = linkFaults{} })
	c.runScript("A heal; sync")
}

func TestSaveAppearsBeforeItsOutcomeIsInTheFeed(t *testing.T) {
	for _, style := range []string{"rename-over", "word", "delete-rename", "truncate"} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("A write f v1; sync; B read f => v1; wait 1s")
			c.storeWithoutOutcome("save " + style + " f v2")
			c.runScript("B read f => v2; B list => f; C size f => 2; C read f => v1")
			reader := c.gateways[1]
			reader.events = nil
			c.healSequencerAndWriter()
			c.runScript("tree => f=v2")
			assert.Empty(t, reader.events, "the outcome in the feed changed what %s showed", style)
		})
	}
}

func TestEarlyOutcomeSurvivesARestartInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("share f v1; wait 1s")
		c.storeWithoutOutcome("write f v2")
		c.runScript("B read f => v2; wait 1s; B partition; B crash; B wait-ready; B read f => v2; wait 1m; B crash; B wait-ready; B read f => v2; B heal")
		c.healSequencerAndWriter()
		c.runScript("tree => f=v2")
	})
}

func TestChangeOfAnEarlyOutcomeWaitsForTheFeed(t *testing.T) {
	changes := map[string]string{"write f v3": "f=v3", "rename f g": "g=v2", "save autocad f v3": "f=v3, f.bak=v2"}
	for change, expectedTree := range changes {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("share f v1; wait 1s")
			c.storeWithoutOutcome("write f v2")
			reader := c.gateways[1]
			c.runScript("B read f => v2; B " + change + "; wait 4s")
			assert.Zero(t, reader.site.Uploader.Statistics().PutCount, "%s was uploaded before the version that it builds on was in the feed", change)
			c.runScript("wait 26s; C list => " + map[string]string{"f=v3": "f", "g=v2": "g", "f=v3, f.bak=v2": "f, f.bak"}[expectedTree])
			c.healSequencerAndWriter()
			c.runScript("tree => " + expectedTree)
		})
	}
}

func TestChangeOfAnEarlyOutcomeDelaysOnlyTheDirectoriesThatItReaches(t *testing.T) {
	for change, expectedPutCount := range map[string]int{"write f v3": 1, "rename f g": 1, "rename f d/g": 0} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("A mkdir d; share f v1; wait 1s")
			c.storeWithoutOutcome("write f v2")
			c.runScript("B read f => v2; B " + change + "; B.colleague write d/other v1; wait 4s")
			assert.EqualValues(t, expectedPutCount, c.gateways[1].site.Uploader.Statistics().PutCount, "the puts after %s", change)
			c.healSequencerAndWriter()
			c.runScript("C read d/other => v1; conflicts => 0")
		})
	}
}

func TestEarlyOutcomeKeepsItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		c.runScript("B mkdir d; B write d/old v1; sync; B delete d/old; sync")
		c.storeWithoutOutcome("write d/f v2")
		c.runScript("B read d/f => v2; C delete d")
		for range 40 {
			c.runScript("wait 500ms; B list d => f")
		}
		c.healSequencerAndWriter()
		c.runScript("C read d/f => v2")
	})
}

// An outcome is shown early only if the feed would install it at once.
func TestEarlyOutcomeNeedsItsIntentAndItsPredecessors(t *testing.T) {
	changes := map[string]func(*record.Entry){
		"valid":       func(*record.Entry) {},
		"no intent":   func(outcome *record.Entry) { outcome.Version.Name = "other" },
		"ahead":       func(outcome *record.Entry) { outcome.Sequence += 100 },
		"predecessor": func(outcome *record.Entry) { outcome.Version.Predecessors = []*record.PutReference{{Name: "earlier"}} },
		"group": func(outcome *record.Entry) {
			outcome.Version.Predecessors = []*record.PutReference{{Name: "stored", ObjectSize: 1}}
		},
	}
	for name, change := range changes {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.runScript("share stored v1")
			reader := c.gateways[1].site
			intent := &record.Intent{DirectoryId: namespace.RootID, Name: "f"}
			require.NoError(t, reader.Feed.Publish(c.ctx, &record.Record{Kind: &record.Record_Intent{Intent: intent}}))
			outcome := &record.Entry{DirectoryId: namespace.RootID, Generation: reader.Index.Position() + 1, Sequence: reader.Index.Position(), Version: &record.Version{
				Name: "f", SaveId: 1, Site: "A", SaveTime: time.Now().UnixNano(), Metadata: &record.Metadata{FileId: 7}, Content: &record.Content{},
			}}
			change(outcome)
			require.NoError(t, reader.Replica.ShowEarlyOutcomes(c.ctx, []*record.Entry{outcome}))
			require.NoError(t, reader.Replica.Read(func(view *replica.View) error {
				shown, err := view.Lookup(namespace.GetEntryKey(outcome))
				assert.Equal(t, name == "valid", shown.IsLive(), name)
				return err
			}))
		})
	}
}

// The reader uses only the document, whose put follows that of its backup.
func TestEarlyOutcomeSavesOneStoreWrite(t *testing.T) {
	const storeLatency = 200 * time.Millisecond
	for style, writeCount := range map[string]time.Duration{"truncate": 2, "autocad": 3} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, true)
			c.sequencerLink.change(func(faults *linkFaults) { faults.latency = storeLatency / 2 })
			c.runScript("share f.dwg v1; A save " + style + " f.dwg v2; sync; B read f.dwg => v2; wait 1s")
			c.runScript("A save " + style + " f.dwg v3")
			time.Sleep(writeCount*storeLatency + storeLatency*3/4) // Virtual time.
			c.runScript("B read f.dwg => v3")
		})
	}
}
