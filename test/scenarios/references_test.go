package scenarios

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/vfs"
)

// referenceProject is a document followed by its references. Each has its own top-level
// directory, so that no pattern of misses predicts it.
type referenceProject struct {
	paths    []string
	contents [][]byte
}

// learnReferenceProject saves a project at site A, and opens it there from the cache.
func learnReferenceProject(c *cluster) *referenceProject {
	p, author := &referenceProject{}, c.gateways[0].getClient("user")
	for index := range 40 {
		directory := fmt.Sprint("d", index)
		p.paths, p.contents = append(p.paths, directory+"/part.dwg"), append(p.contents, bytes.Repeat([]byte(directory), 10_000))
		require.NoError(c.t, author.makeDirectory(directory, nil))
		require.NoError(c.t, author.write(p.paths[index], p.contents[index]))
	}
	p.readFiles(c.gateways[0], len(p.paths), nil)
	c.runScript("wait 1m; sync")
	return p
}

// readFiles reads the first fileCount files as a user who may not read those in deniedDirectories.
func (p *referenceProject) readFiles(g *gateway, fileCount int, deniedDirectories map[string]bool) {
	reader := g.getClient("user")
	for index, path := range p.paths[:fileCount] {
		require.NoError(g.cluster.t, reader.withHandle(path, vfs.OpenOptions{}, &vfs.DataOptions{}, func(handle vfs.Handle) error {
			handle.(vfs.PrefetchEnabler).EnablePrefetch(func(path string, _ []byte) bool { return !deniedDirectories[strings.Split(path, "/")[0]] })
			actual, err := reader.readAll(handle)
			assert.True(g.cluster.t, bytes.Equal(p.contents[index], actual), "content of %s", path)
			return err
		}))
	}
}

// assertOpensInTwoRoundTrips allows one round trip for the document and its list, and one for all references.
func (p *referenceProject) assertOpensInTwoRoundTrips(g *gateway) {
	const roundTrip = 250 * time.Millisecond
	g.link.change(func(faults *linkFaults) { faults.latency = roundTrip / 2 })
	startTime := time.Now()
	p.readFiles(g, len(p.paths), nil)
	assert.EqualValues(g.cluster.t, 2, time.Since(startTime)/roundTrip)
}

func TestReferenceListSurvivesSaves(t *testing.T) {
	for style := range saveStyles {
		t.Run(style, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				p := learnReferenceProject(c)
				for _, index := range []int{0, 10, 20} {
					p.contents[index] = bytes.ToUpper(p.contents[index])
					require.NoError(t, c.gateways[0].getClient("user").save(style, p.paths[index], p.contents[index]))
				}
				c.runScript("wait 1m; sync")
				p.assertOpensInTwoRoundTrips(c.gateways[1])
			})
		})
	}
}

func TestReferenceListSurvivesRenames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		p, author := learnReferenceProject(c), c.gateways[0].getClient("user")
		for index, path := range map[int]string{0: "d1/document.dwg", 10: "d10/renamed.dwg", 20: "d0/moved.dwg"} {
			require.NoError(t, author.rename(p.paths[index], path))
			p.paths[index] = path
		}
		require.NoError(t, author.rename("d30", "renamed"))
		require.NoError(t, author.remove(p.paths[39]))
		require.NoError(t, author.remove("d39"))
		p.paths[30], p.paths = "renamed/part.dwg", p.paths[:39]
		c.runScript("wait 1m; sync")
		p.assertOpensInTwoRoundTrips(c.gateways[1])
	})
}

func TestReferenceListFetchesOnlyReadableFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		p, g := learnReferenceProject(c), c.gateways[1]
		p.readFiles(g, 1, map[string]bool{"d7": true})
		c.runScript("wait 1m")
		g.link.change(func(faults *linkFaults) { faults.isPartitioned = true })
		for index, path := range p.paths {
			if _, err := g.getClient("other").read(path); index == 7 {
				assert.ErrorIs(t, err, vfs.ErrUnavailable)
			} else {
				assert.NoError(t, err, path)
			}
		}
	})
}

func TestReferenceListSubscribesToNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, true)
		p, g := learnReferenceProject(c), c.gateways[1]
		p.readFiles(g, 1, nil)
		c.runScript("wait 1m")
		require.Positive(t, g.site.Volume.GetPrefetchStatistics().PrefetchedBytes)
		require.NoError(t, c.gateways[0].getClient("user").write(p.paths[7], []byte("second version")))
		c.runScript("wait 1m; sync")
		g.link.change(func(faults *linkFaults) { faults.isPartitioned = true })
		_, err := g.getClient("user").read(p.paths[7])
		require.ErrorIs(t, err, vfs.ErrUnavailable, "the prefetched version was recorded as served, or its successor was fetched")
	})
}
