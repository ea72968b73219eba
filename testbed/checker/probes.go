package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	probedName = "plan.dwg"
	tagSuffix  = ":tag"
)

// Probe is one short sequence of requests by two sites, in a directory of its own. Random editors rarely produce these.
type Probe struct {
	Kind      string    `json:"kind"`
	Directory string    `json:"directory"`
	Sites     []string  `json:"sites"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	// Error is set if a request failed, in which case nothing is expected.
	Error string `json:"error,omitempty"`
	// HasWrongRead is set if a handle read anything but the document that it opened.
	HasWrongRead bool `json:"has_wrong_read,omitempty"`
	// Expected maps each version that must survive to the name that must hold it, or to "" for any name.
	Expected map[uint64]string `json:"expected,omitempty"`
	// Final maps the names of the files and their tags to the versions that they hold after settling.
	Final map[string]uint64 `json:"final,omitempty"`

	siteIndex int
}

// probeRun is a Probe in progress. After the first error its methods do nothing.
type probeRun struct {
	*Probe
	ctx context.Context
	// local and remote are new workstations at the two sites. Both have loaded probedName.
	local, remote *smbclient.Client
	// original is the first version of probedName.
	original workload.Version
	err      error
}

// runProbe runs one probe of a random kind.
func (r *recorder) runProbe(ctx context.Context) {
	project := workload.PickRandom(r.projects)
	order := rand.Perm(len(project.SiteIndexes))
	if len(order) < 2 {
		return
	}
	localIndex, remoteIndex := project.SiteIndexes[order[0]], project.SiteIndexes[order[1]]
	p := &probeRun{ctx: ctx, local: r.description.NewClient(localIndex), remote: r.description.NewClient(remoteIndex), Probe: &Probe{
		Kind: workload.PickRandom(slices.Collect(maps.Keys(probeSequences))), Directory: path.Join(project.Directory, fmt.Sprintf("probe%016x", rand.Uint64())),
		Sites: []string{r.description.Sites[localIndex].Name, r.description.Sites[remoteIndex].Name},
		Start: time.Now(), Expected: map[uint64]string{}, siteIndex: localIndex,
	}}
	defer p.local.Close()
	defer p.remote.Close()
	if p.err = workload.CreateDirectories(ctx, p.local, p.Directory); p.err != nil {
		return // The directory may not exist, and so cannot be listed.
	}
	p.original = p.saveFile(p.local, probedName)
	p.loadFile(p.local, p.original)
	p.loadFile(p.remote, p.original)
	probeSequences[p.Kind](p)
	if p.End = time.Now(); p.err != nil {
		p.Error, p.Expected = p.err.Error(), nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Probes = append(r.history.Probes, p.Probe)
}

func (p *probeRun) getPath(name string) string { return path.Join(p.Directory, name) }

func (p *probeRun) runRequests(client *smbclient.Client, requests func(*smb2.Share) error) {
	if p.err == nil {
		p.err = client.Run(p.ctx, workload.OperationTimeout, requests)
	}
}

// newProbeVersion draws the size from a range wide enough for a listing to identify the version.
func newProbeVersion() workload.Version { return workload.NewVersion(8<<10 + rand.Int64N(56<<10)) }

func (p *probeRun) saveFile(client *smbclient.Client, name string) workload.Version {
	return p.saveVersion(client, name, newProbeVersion())
}

func (p *probeRun) saveVersion(client *smbclient.Client, name string, version workload.Version) workload.Version {
	p.runRequests(client, func(share *smb2.Share) error {
		return workload.SaveFile(share, p.getPath(name), workload.StyleInPlace, version.GenerateContent())
	})
	return version
}

func (p *probeRun) renameFile(client *smbclient.Client, source, destination string) {
	p.runRequests(client, func(share *smb2.Share) error { return share.Rename(p.getPath(source), p.getPath(destination)) })
}

// waitForVersion waits until client's site shows version under name, without loading it.
func (p *probeRun) waitForVersion(client *smbclient.Client, name string, version workload.Version) {
	if p.err == nil {
		p.err = workload.WaitForSize(p.ctx, client, p.getPath(name), version.SizeBytes, settleTimeout)
	}
}

// loadFile waits until client has read version from probedName.
func (p *probeRun) loadFile(client *smbclient.Client, version workload.Version) {
	if p.err == nil {
		p.err = workload.WaitForContent(p.ctx, client, p.getPath(probedName), version.GenerateContent(), settleTimeout)
	}
}

// runConcurrently runs both sequences at once, so that the links' delay makes them race.
func (p *probeRun) runConcurrently(first, second func(*probeRun)) {
	other, done := *p, make(chan struct{})
	go func() {
		defer close(done)
		second(&other)
	}()
	first(p)
	<-done
	p.err = errors.Join(p.err, other.err)
}

// readProbeFiles fills probe.Final from the final listing of its first site.
func (r *recorder) readProbeFiles(ctx context.Context, probe *Probe, listing map[string]FinalFile) {
	probe.Final = map[string]uint64{}
	for filePath := range listing {
		if path.Dir(filePath) != probe.Directory {
			continue
		}
		for _, suffix := range []string{"", tagSuffix} {
			if version, err := workload.ReadVersion(ctx, r.readers.PickClient(probe.siteIndex), filePath+suffix); err == nil || suffix == "" {
				probe.Final[path.Base(filePath)+suffix] = version.ID
			}
		}
	}
}

// checkProbe checks that only a fault interrupted probe, and that each expected version has survived.
func (c *checker) checkProbe(probe *Probe) {
	if probe.HasWrongRead {
		c.addViolation(RuleWrongContent, probe.Directory, "%s at %v, %s: a handle read another document", probe.Kind, probe.Sites, formatTime(probe.Start))
	}
	if probe.Error != "" {
		c.result.Coverage["probe: interrupted"]++
		if c.history.HasFaultLog && !c.timeline.hasFault(probe.Sites, probe.Start, probe.End) {
			c.addViolation(RuleUnavailable, probe.Directory, "%s: %s", probe.Kind, probe.Error)
		}
		return
	}
	c.result.Coverage["probe: "+probe.Kind]++
	for _, version := range slices.Sorted(maps.Keys(probe.Expected)) {
		if name := probe.Expected[version]; !slices.Contains(slices.Collect(maps.Values(probe.Final)), version) {
			c.addViolation(RuleLostSave, probe.Directory, "%s at %v, %s: version %d is in none of %v", probe.Kind, probe.Sites, formatTime(probe.Start), version, probe.Final)
		} else if name != "" && probe.Final[name] != version {
			c.addViolation(RuleWrongContent, probe.Directory, "%s at %v, %s: version %d is not in %q, but in another of %v", probe.Kind, probe.Sites, formatTime(probe.Start), version, name, probe.Final)
		}
	}
}
