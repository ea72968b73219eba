package feed

import (
	"hash/fnv"
	"maps"
	"path"
	"slices"
	"time"
)

// An interest is the hash of an entry key or of its directory prefix. A collision costs a push.
const (
	// interestCapacity is the number of recently used files and directories that a site gets pushes for.
	interestCapacity = 1 << 15
	// fileInterestAge is how long after its last use the new versions of a file are pushed.
	fileInterestAge = 3 * 24 * time.Hour
	// directoryInterestAge is how long after a save the other files of its directory are pushed.
	directoryInterestAge = time.Hour
	// interestRefreshInterval is how often an interest in use is sent again while the feed is idle.
	interestRefreshInterval = 10 * time.Minute
	// maxInterestMessageCount in each heartbeat interval keeps a copy of a tree from sending a message for each file.
	maxInterestMessageCount = 4
)

// statedInterest is a gateway's last statement of an interest.
type statedInterest struct {
	endTime time.Time
	// position is that of the feed. A use at a later one may be of another version, and so is stated again.
	position uint64
}

type interestSet = recentMap[uint64, statedInterest]

func hashInterest(keyOrPrefix string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(keyOrPrefix))
	return hash.Sum64()
}

// listInterests returns the interests that have not ended, older generation first. The caller holds mu.
func (c *Client) listInterests() []uint64 {
	interests := append(slices.Sorted(maps.Keys(c.interests.previous)), slices.Sorted(maps.Keys(c.interests.current))...)
	return slices.DeleteFunc(interests, func(interest uint64) bool { return !c.hasInterest(interest) })
}

// hasInterest requires mu.
func (c *Client) hasInterest(interest uint64) bool {
	stated, _ := c.interests.get(interest)
	return !stated.endTime.Before(c.runtime.Now())
}

// MarkUsed asks the sequencer to push the next MaxUnopenedVersionCount versions that other sites store at objectKey.
// It does not block.
func (c *Client) MarkUsed(objectKey string) {
	if c.addInterest(hashInterest(objectKey), fileInterestAge, c.follower.getReceived().Position) && c.admitInterestMessage() {
		c.outgoing.Broadcast()
	}
}

// interestWindow counts the messages for interests in the heartbeat interval from startTime.
type interestWindow struct {
	startTime    time.Time
	messageCount int
}

// admitInterestMessage reports whether an interest gets a message of its own. Otherwise it goes with the next heartbeat.
func (c *Client) admitInterestMessage() bool {
	now, window := c.runtime.Now(), &c.interestMessages
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(window.startTime).Abs() >= c.tuning.HeartbeatInterval {
		*window = interestWindow{startTime: now}
	}
	window.messageCount++
	return window.messageCount <= maxInterestMessageCount
}

// MarkSaved is MarkUsed without a message of its own. It goes with the save's intent or the next heartbeat.
func (c *Client) MarkSaved(objectKey string) {
	c.addInterest(hashInterest(objectKey), fileInterestAge, c.follower.getReceived().Position)
}

// markDirectoryUsed asks for pushes of the whole directory of put. A save shows that the site works
// there. A read does not: counting reads doubled the egress.
func (c *Client) markDirectoryUsed(put EntryPut) {
	if !c.tuning.DisableDirectoryPush && !put.IsBackground {
		c.addInterest(hashInterest(path.Dir(put.Key)), directoryInterestAge, 0)
	}
}

func (c *Client) addInterest(interest uint64, age time.Duration, position uint64) (isQueued bool) {
	if c.tuning.DisablePush || c.config.OnEntryObject == nil || len(c.sessions) == 0 {
		return false
	}
	endTime := c.runtime.Now().Add(age)
	c.mu.Lock()
	defer c.mu.Unlock()
	previous, isCurrent := c.interests.current[interest]
	isRecent := isCurrent && endTime.Sub(previous.endTime).Abs() < interestRefreshInterval
	if isRecent && position == previous.position {
		return false
	}
	c.interests.set(interest, statedInterest{endTime, position})
	c.pushBudget.refund(interest)
	for _, session := range c.sessions {
		if session != nil && len(session.unsentInterests) < 4*interestCapacity {
			session.unsentInterests = append(session.unsentInterests, interest)
		}
	}
	return true
}

// hasInterest reports whether p stated interest less than age ago. The caller holds mu.
func (s *Sequencer) hasInterest(p *peer, interest uint64, age time.Duration) bool {
	statedTime, _ := p.interests.get(interest)
	return isWithin(s.runtime, statedTime, age)
}
