package feed

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// MaxUnopenedVersionCount is how many versions of a file a site receives after its last use.
const MaxUnopenedVersionCount = 3

// unopenedVersions counts what a sequencer has pushed of one file since the gateway last stated its interest in it.
type unopenedVersions struct {
	count uint32
	// lastDataID keeps retries and changes of metadata from counting.
	lastDataID uint64
}

// acceptsVersion reports whether the next version of the file may be pushed to p. The caller holds Sequencer.mu.
func (p *peer) acceptsVersion(fileInterest uint64) bool {
	unopened, _ := p.unopened.get(fileInterest)
	return p.maxUnopenedCount == 0 || unopened.count < p.maxUnopenedCount
}

// countPushedVersion exempts lock files, which are tiny and whose use no gateway states. The caller holds Sequencer.mu.
func (p *peer) countPushedVersion(fileInterest uint64, head *record.Version) {
	if !namespace.IsLive(head) || namespace.IsEphemeral(head.Name) {
		return
	}
	if unopened, _ := p.unopened.get(fileInterest); unopened.lastDataID != namespace.GetDataID(head) {
		p.unopened.set(fileInterest, unopenedVersions{unopened.count + 1, namespace.GetDataID(head)})
	}
}

// renewInterest requires Sequencer.mu.
func (p *peer) renewInterest(interest uint64) {
	p.interests.set(interest, p.requestTime)
	if unopened, _ := p.unopened.get(interest); unopened.count > 0 {
		p.unopened.set(interest, unopenedVersions{lastDataID: unopened.lastDataID})
	}
}
