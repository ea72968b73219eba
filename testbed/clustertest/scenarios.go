package clustertest

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"testing"

	"sitefs/testbed/cluster"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

// RunScenarios runs the main job's scenarios, each on a new cluster of three
// sites. newOptions selects the store and the feed mode.
func RunScenarios(t *testing.T, newOptions func(*testing.T) cluster.Options) {
	for name, runScenario := range map[string]func(scenario){
		"SaveCrosses":                 scenario.crossSaves,
		"CollisionKeepsBoth":          scenario.collideEdits,
		"StaleEditorKeepsBoth":        scenario.saveStaleEdits,
		"KilledGatewayStoresItsSaves": scenario.killPartitionedGateway,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newOptions(t)
			options.SiteCount = 3
			s := scenario{t: t, cluster: Launch(t, options)}
			for siteIndex := range options.SiteCount {
				s.clients = append(s.clients, s.cluster.NewClient(siteIndex))
			}
			runScenario(s)
		})
	}
}

type scenario struct {
	t       *testing.T
	cluster *Cluster
	clients []*smbclient.Client
}

// contents maps paths in the share's root to their bytes.
type contents map[string][]byte

func getStylePath(style workload.SaveStyle) string { return "plan" + style.Extension() }

// saveAllStyles saves one file per save style at one site. Files of one call have equal size but different content.
func (s scenario) saveAllStyles(siteIndex int, sizeBytes int64) contents {
	s.t.Helper()
	saved := contents{}
	for _, style := range workload.ListSaveStyles() {
		saved[getStylePath(style)] = s.saveFile(siteIndex, getStylePath(style), style, sizeBytes)
	}
	return saved
}

func (s scenario) saveFile(siteIndex int, filePath string, style workload.SaveStyle, sizeBytes int64) []byte {
	s.t.Helper()
	content := workload.NewVersion(sizeBytes).GenerateContent()
	if err := workload.Write(s.t.Context(), s.clients[siteIndex], filePath, style, content); err != nil {
		s.t.Fatalf("save %s at site index %d: %v", filePath, siteIndex, err)
	}
	return content
}

// expectEverywhere waits until every site has read the expected contents.
func (s scenario) expectEverywhere(expected contents) {
	s.t.Helper()
	for siteIndex, client := range s.clients {
		for filePath, content := range expected {
			if err := workload.WaitForContent(s.t.Context(), client, filePath, content, workload.VisibilityTimeout); err != nil {
				s.t.Fatalf("site index %d: %v", siteIndex, err)
			}
		}
	}
}

// expectNames waits until every site lists exactly the names in expected, and the backup file.
func (s scenario) expectNames(expected ...contents) {
	s.t.Helper()
	expectedNames := []string{"plan.bak"}
	for _, files := range expected {
		expectedNames = slices.AppendSeq(expectedNames, maps.Keys(files))
	}
	slices.Sort(expectedNames)
	for siteIndex, client := range s.clients {
		err := workload.WaitUntil(s.t.Context(), workload.VisibilityTimeout, func() error {
			entries, err := workload.List(s.t.Context(), client, "")
			var names []string
			for _, entry := range entries {
				names = append(names, entry.Name())
			}
			if err == nil && !slices.Equal(names, expectedNames) {
				err = fmt.Errorf("names are %q, expected %q", names, expectedNames)
			}
			return err
		})
		if err != nil {
			s.t.Fatalf("site index %d: %v", siteIndex, err)
		}
	}
}

// expectBothKept expects later under the original names, and earlier as conflict copies of earlierSite.
func (s scenario) expectBothKept(earlier contents, earlierSite string, later contents) {
	s.t.Helper()
	copies := contents{}
	for filePath, content := range earlier {
		copies[fmt.Sprintf("plan (conflict %s)%s", earlierSite, path.Ext(filePath))] = content
	}
	s.expectEverywhere(copies)
	s.expectEverywhere(later)
	s.expectNames(copies, later)
}

// crossSaves lets the sites take turns, with inline and chunked sizes.
func (s scenario) crossSaves() {
	var saved contents
	for siteIndex, sizeBytes := range []int64{1000, 3 << 20, 70_000} {
		saved = s.saveAllStyles(siteIndex, sizeBytes)
		s.expectEverywhere(saved)
	}
	s.expectNames(saved)
}

func (s scenario) collideEdits() {
	s.expectEverywhere(s.saveAllStyles(2, 1000))
	s.cluster.Apply(cluster.Partition, "site01", "site02")
	earlier, later := s.saveAllStyles(0, 2000), s.saveAllStyles(1, 3000)
	s.cluster.Apply(cluster.Heal, "site01", "site02")
	s.expectBothKept(earlier, "site01", later)
}

// saveStaleEdits saves edits of the first version after the second has arrived and the gateway has crashed.
func (s scenario) saveStaleEdits() {
	s.expectEverywhere(s.saveAllStyles(2, 1000))
	earlier := s.saveAllStyles(0, 2000)
	for filePath := range earlier {
		if err := workload.WaitForSize(s.t.Context(), s.clients[1], filePath, 2000, workload.VisibilityTimeout); err != nil {
			s.t.Fatal(err)
		}
	}
	s.cluster.Apply(cluster.Kill, "site02")
	s.cluster.Apply(cluster.Start, "site02")
	s.expectBothKept(earlier, "site01", s.saveAllStyles(1, 3000))
}

func (s scenario) killPartitionedGateway() {
	s.expectEverywhere(s.saveAllStyles(1, 1000))
	s.cluster.Apply(cluster.Partition, "site01")
	pending := s.saveAllStyles(0, 2000)
	pending["model.rvt"] = s.saveFile(0, "model.rvt", workload.StyleRename, 5<<20)
	for index := range 50 {
		filePath := fmt.Sprintf("sheet%02d.pdf", index)
		pending[filePath] = s.saveFile(0, filePath, workload.StyleInPlace, 10_000)
	}
	s.cluster.Apply(cluster.Kill, "site01")
	s.cluster.Apply(cluster.Start, "site01")
	for filePath, content := range pending {
		if err := workload.WaitForContent(s.t.Context(), s.clients[0], filePath, content, 0); err != nil {
			s.t.Fatalf("own save after a restart in the partition: %v", err)
		}
	}
	s.cluster.Apply(cluster.Heal, "site01")
	s.expectEverywhere(pending)
	s.expectNames(pending)
}
