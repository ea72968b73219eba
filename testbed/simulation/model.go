package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

const (
	// The size of a content, modulo sizeModulus, is minContentBytes plus its number.
	sizeModulus     = 512
	minContentBytes = 32
	maxContentCount = sizeModulus - minContentBytes
	// arrivalWindow is how long a version is protected from a client that has not read it.
	arrivalWindow = 30 * time.Second
)

// content is the bytes of one save, and what the promises allow to happen to them.
type content struct {
	number int
	data   []byte
	origin *gatewayMachine
	author author
	// address is that of the author's machine, which a new client GUID need not change.
	address string
	// parent is what the editor had loaded.
	parent   *content
	children []*content
	// wasKnown is the client.isKnown of the writer when it began to write.
	wasKnown map[*content]bool
	// name is the file that an editor saved the content to, or empty.
	name string
	// mayLookCurrent is set if a device that had read the content saved when its gateway may have had no
	// record of an older version.
	mayLookCurrent bool
	// authorNames holds the folded names, without a directory, to which its own user wrote or renamed the content.
	authorNames []string
	// formerNames holds the folded names, without a directory, that the content was renamed from.
	formerNames []string
	// wasMoved is set once a user has renamed the content in a way that no save does.
	wasMoved bool
	// localGateways holds the gateways whose clients wrote or renamed the content. It never arrives at
	// those, so the arrival window does not protect it there.
	localGateways []*gatewayMachine

	isAcknowledged, isStored bool
	// completedAt is when the last step of a save in a turn returned, or 0.
	completedAt time.Duration
	// storedAt is the time of the first put, before which the content cannot have reached another site.
	storedAt time.Duration
	// keys holds the names whose entry objects have held the content.
	keys []namespace.Key
	// isDeleted is set if a client that was entitled to has deleted the content.
	isDeleted, isDeletedByAuthor, isLostWithDisk bool
	// successors holds the saves that were entitled to replace this one without a conflict copy.
	successors []*content
	// ownSuccessors holds the contents with which the author replaced this one, so that it need not be retained.
	ownSuccessors []*content
	// wasSupersededAsCopy is set if a gateway has replaced the content's conflict copy, which must then be retained.
	wasSupersededAsCopy bool
	// documents holds the protected documents whose ACL a file with this content may have.
	documents []*document
	// update is set if the content is an intermediate state of a hidden update.
	update *hiddenUpdate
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

// overwritesOwnSave reports whether one user on one machine put earlier and then c at the same name, without a load in
// between. That replaces earlier also where it has become a conflict copy.
func (c *content) overwritesOwnSave(earlier *content) bool {
	hasSameName := slices.ContainsFunc(c.authorNames, func(name string) bool { return slices.Contains(earlier.authorNames, name) })
	isSameMachine := c.author.user == earlier.author.user && c.origin == earlier.origin && c.address == earlier.address
	isLaterSave := c.number > earlier.number && isSameMachine && hasSameName
	return isLaterSave && (c.parent == nil || c.parent.overwritesOwnSave(earlier))
}

// recordPut records that the entry object of key holds the content.
func (c *content) recordPut(key namespace.Key, now time.Duration) {
	if !c.isStored {
		c.isStored, c.storedAt = true, now
	}
	if !slices.Contains(c.keys, key) {
		c.keys = append(c.keys, key)
	}
}

// isSettled reports whether the arrival window can have ended at another site.
func (c *content) isSettled(now time.Duration) bool {
	return c.isStored && now-c.storedAt >= arrivalWindow
}

// isExcused reports whether the content may be under no name although nothing replaced it.
func (c *content) isExcused() bool { return c.isDeleted || c.isLostWithDisk }

// listReachable returns first and every content that getNext leads to, directly or not.
func listReachable(first *content, getNext func(*content) []*content) []*content {
	reachable := []*content{first}
	for index := 0; index < len(reachable); index++ {
		for _, next := range getNext(reachable[index]) {
			if !slices.Contains(reachable, next) {
				reachable = append(reachable, next)
			}
		}
	}
	return reachable
}

// isAccountedFor reports whether the content is visible, or was replaced by one that is.
func (c *content) isAccountedFor(isVisible map[*content]bool) bool {
	replacements := listReachable(c, func(replaced *content) []*content { return replaced.successors })
	return slices.ContainsFunc(replacements, func(next *content) bool { return isVisible[next] || next.isExcused() })
}

// model is the record of what clients did, kept without reference to the sites' own state.
type model struct {
	contents []*content
	// heads holds the current content of each entry object.
	heads map[string]*content
	// storedContents maps the save ID of each stored version to its content.
	storedContents map[uint64]*content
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
	documents     []*document
	revocations   []revocation
	tags          []*tag
	sequences     []*changeSequence
	deviceCount   int
	// sheet is the first content of the document of renameTheme, or nil.
	sheet *content
	// withheldLoads holds the users and names for which a gateway has served an older version than it listed.
	withheldLoads map[[2]string]bool
	// copyPutTimes holds the time of the last put at each conflict name, and diskLossTimes that of each lost disk.
	copyPutTimes  map[string]time.Duration
	diskLossTimes []time.Duration
	// lastSaves holds what each user last wrote to each folded path.
	lastSaves map[[2]string]*content
}

func newModel() *model {
	return &model{
		contents: []*content{nil}, heads: map[string]*content{}, turns: map[string]*turn{}, tombstoneGenerations: map[namespace.Key]uint64{},
		gapCounts: map[string]int{}, statuses: map[string]lastStatus{}, orders: map[string]*versionOrder{}, removalCounts: map[*gatewayMachine]int{},
		withheldLoads: map[[2]string]bool{}, lastSaves: map[[2]string]*content{},
		copyPutTimes: map[string]time.Duration{}, storedContents: map[uint64]*content{},
	}
}

// getContent returns the content with sizeBytes, or nil.
func (m *model) getContent(sizeBytes int64) *content {
	if number := int(sizeBytes%sizeModulus) - minContentBytes; number > 0 && number < len(m.contents) {
		return m.contents[number]
	}
	return nil
}

// getVersionContent returns the content that is the data of version, or nil.
func (m *model) getVersionContent(version *record.Version) *content {
	return m.getContent(namespace.DataSize(version))
}

func (m *model) excuseUnstored(g *gatewayMachine) {
	for _, c := range m.contents[1:] {
		c.isLostWithDisk = c.isLostWithDisk || c.origin == g && !c.isStored
	}
}

// newContent returns unique bytes that begin like those of parent, so that chunks are shared.
func (c *client) newContent(parent *content) *content {
	number := len(c.model.contents)
	if number == maxContentCount {
		panic("the workload made more contents than sizes can tell apart")
	}
	data := c.drawBytes(number, drawElement(c.simulation, 0, 0, 0, 1, 3))
	created := &content{number: number, data: data, origin: c.gatewayMachine, author: c.getAuthor(), address: c.identity.Address, parent: parent, localGateways: []*gatewayMachine{c.gatewayMachine}}
	if parent != nil {
		copy(data[:len(data)/2], parent.data)
		parent.successors = append(parent.successors, created)
		parent.children = append(parent.children, created)
		c.recordReplacement(parent, created)
		created.documents = slices.Clone(parent.documents)
	}
	created.wasKnown = maps.Clone(c.isKnown)
	c.isKnown[created] = true
	c.model.contents = append(c.model.contents, created)
	return created
}

// drawBytes returns random bytes whose size identifies the content number, and is at least modulusCount * sizeModulus.
func (s *simulation) drawBytes(number, modulusCount int) []byte {
	data := make([]byte, minContentBytes+number+modulusCount*sizeModulus)
	for index := range data {
		data[index] = byte(s.random.Uint32())
	}
	return data
}
