package simulation

import (
	"fmt"
	"slices"
	"time"

	"sitefs/internal/namespace"
)

const (
	// maxContentCount is also the modulus that maps a size to its content.
	maxContentCount = 256
	// arrivalWindow is how long a version is protected from a client that has not read it.
	arrivalWindow = 30 * time.Second
)

// content is the bytes of one save, and what the promises allow to happen to them.
type content struct {
	number int
	data   []byte
	origin *gatewayMachine
	// parent is what the editor had loaded.
	parent *content
	// localGateways holds the gateways whose clients wrote or renamed the content. Clients of one
	// site replace each other's files without a conflict.
	localGateways []*gatewayMachine

	isAcknowledged, isStored bool
	// storedAt is the time of the first put, before which the content cannot have reached another site.
	storedAt time.Duration
	// isExcused is set if the content was deleted on purpose, or lost with its only disk.
	isExcused bool
	// successors holds the saves that were entitled to replace this one.
	successors []*content
	// mayBeHidden is set if a save in progress has renamed the content to a name that it will delete.
	mayBeHidden bool
	// mayBeReplayed is set if a restored disk may hold the save as pending, and wasReplayed once that disk
	// has stored it as a new file.
	mayBeReplayed, wasReplayed bool
	// saveTime is the time of the version that was stored under a fixed name, or 0.
	saveTime int64
	// headCount is the number of entry objects whose current version is this content.
	headCount int
}

func (c *content) String() string {
	if c == nil {
		return "nothing"
	}
	return fmt.Sprintf("#%d", c.number)
}

func (c *content) descendsFrom(ancestor *content) bool {
	return c.parent != nil && (c.parent == ancestor || c.parent.descendsFrom(ancestor))
}

// isSettled reports whether the arrival window can have ended at another site.
func (c *content) isSettled(now time.Duration) bool {
	return c.isStored && now-c.storedAt >= arrivalWindow
}

// isAccountedFor reports whether the content is visible, or was replaced by one that is.
func (c *content) isAccountedFor(isVisible map[*content]bool, isVisited map[*content]bool) bool {
	if isVisited[c] {
		return false
	}
	isVisited[c] = true
	return isVisible[c] || c.isExcused ||
		slices.ContainsFunc(c.successors, func(next *content) bool { return next.isAccountedFor(isVisible, isVisited) })
}

// model is the record of what clients did, kept without reference to the sites' own state.
type model struct {
	contents []*content
	// heads holds the current content of each entry object.
	heads map[string]*content
	// tombstoneGenerations holds the generation of the last tombstone that was stored at each name.
	tombstoneGenerations map[namespace.Key]uint64
	// orders holds the order of the contents of each fixed name.
	orders map[string]*versionOrder
	// turns holds the state of each file that sites edit in turn.
	turns map[string]*turn
	// gapCounts holds, for each name, the saves that are in progress, have failed or were slow. Only
	// those may let other sites see the name absent.
	gapCounts map[string]int
	statuses  map[string]lastStatus
	// removalCounts holds how often the users of each gateway have deleted removableName or renamed it away.
	removalCounts map[*gatewayMachine]int
}

// turn is a file that is only ever edited from its latest version, so it must never conflict.
type turn struct {
	latest *content
	// isTaken stays set for good after an edit whose outcome the client never learned.
	isTaken bool
	// hasLostBase is set if a gateway lost its disk during a turn, which permits a copy.
	hasLostBase bool
}

func newModel() *model {
	return &model{
		contents: []*content{nil}, heads: map[string]*content{}, turns: map[string]*turn{}, tombstoneGenerations: map[namespace.Key]uint64{},
		gapCounts: map[string]int{}, statuses: map[string]lastStatus{}, orders: map[string]*versionOrder{}, removalCounts: map[*gatewayMachine]int{},
	}
}

// getContent returns the content with sizeBytes, or nil.
func (m *model) getContent(sizeBytes int64) *content {
	if number := int(sizeBytes % maxContentCount); number < len(m.contents) {
		return m.contents[number]
	}
	return nil
}

func (m *model) excuseUnstored(g *gatewayMachine) {
	for _, c := range m.contents[1:] {
		c.isExcused = c.isExcused || c.origin == g && !c.isStored
	}
}

// newContent returns unique bytes that begin like those of parent, so that chunks are shared.
func (g *gatewayMachine) newContent(parent *content) *content {
	number := len(g.model.contents)
	if number == maxContentCount {
		panic("the workload made more contents than sizes can tell apart")
	}
	data := make([]byte, number+maxContentCount*drawElement(g.simulation, 0, 0, 1, 2, 6))
	for index := range data {
		data[index] = byte(g.random.Uint32())
	}
	if parent != nil {
		copy(data[:len(data)/2], parent.data)
	}
	created := &content{number: number, data: data, origin: g, parent: parent, localGateways: []*gatewayMachine{g}}
	if parent != nil {
		parent.successors = append(parent.successors, created)
	}
	g.model.contents = append(g.model.contents, created)
	return created
}
