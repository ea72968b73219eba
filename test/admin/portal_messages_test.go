package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/textproto"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/replica"
	"sitefs/internal/server/admin/api"
	"sitefs/internal/server/portal/notify"
	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

// mailbox is a mail server and a webhook receiver. Each refuses its first message.
type mailbox struct {
	mu sync.Mutex
	// mails has the recipient and the subject of each mail, and posts the user and the file name of each conflict.
	mails, posts                   []string
	hasRefusedMail, hasRefusedPost bool
	// listsNotices selects the messages about reports instead of those about conflicts.
	listsNotices bool
	// otherMails and otherNotices are the messages that it does not select, with the user and the file name of each notice.
	otherMails, otherNotices []string
}

func (m *mailbox) serveSMTP(connection *textproto.Conn) {
	defer connection.Close()
	var recipient string
	for reply := "220 ready"; connection.PrintfLine("%s", reply) == nil; {
		command, err := connection.ReadLine()
		if reply = "250 accepted"; err != nil {
			return
		} else if address, isRecipient := strings.CutPrefix(command, "RCPT TO:"); isRecipient {
			recipient = address
		} else if command == "DATA" {
			_ = connection.PrintfLine("354 send")
			lines, _ := connection.ReadDotLines()
			m.mu.Lock()
			switch {
			case strings.HasPrefix(lines[2], "Subject: Check your edits") != m.listsNotices:
				m.otherMails = append(m.otherMails, recipient+" "+lines[2])
			case m.hasRefusedMail:
				m.mails = append(m.mails, recipient+" "+lines[2])
			default:
				m.hasRefusedMail, reply = true, "451 try again"
			}
			m.mu.Unlock()
		}
	}
}

func (m *mailbox) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var message notify.Message
	err := json.NewDecoder(request.Body).Decode(&message)
	if err == nil && (len(message.Notices) > 0) != m.listsNotices {
		for _, notice := range message.Notices {
			m.otherNotices = append(m.otherNotices, message.User+" "+notice.Name)
		}
		return
	}
	if err != nil || !m.hasRefusedPost {
		m.hasRefusedPost = true
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	for _, conflict := range message.Conflicts {
		m.posts = append(m.posts, message.User+" "+conflict.Name)
	}
	for _, notice := range message.Notices {
		m.posts = append(m.posts, message.User+" "+notice.Kind+" "+notice.Name)
	}
}

func (m *mailbox) listReceived() (mails, posts []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(slices.Values(m.mails)), slices.Sorted(slices.Values(m.posts))
}

// newMessageFixture returns two sites that send their messages to received.
func newMessageFixture(t *testing.T, received *mailbox) *portalFixture {
	receiver := httptest.NewServer(received)
	t.Cleanup(receiver.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, listener.Close()) })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go received.serveSMTP(textproto.NewConn(connection))
		}
	}()
	return newPortalFixture(t, 2, fmt.Sprintf(
		"[portal]\nwebhook_url = %q\nemail = {server = %q, from = 'sitefs@example.test', domain = 'example.test', addresses = {mallory = 'm@example.test'}}", receiver.URL, listener.Addr()))
}

func TestBothAuthorsAreToldOnce(t *testing.T) {
	var received mailbox
	f := newMessageFixture(t, &received)
	waitForMessages := func(expectedCount int) {
		f.waitUntil("messages", func() bool {
			mails, posts := received.listReceived()
			return len(mails) >= expectedCount && len(posts) >= expectedCount
		})
	}
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	f.collide(alice, mallory, "p/plan")
	waitForMessages(2)

	// Neither further saves by the two authors nor a restart is a new conflict. A collision after a resolution is.
	f.collide(alice, mallory, "p/other")
	waitForMessages(4)
	alice.save("p/plan", "by alice, later")
	mallory.waitForContent("p/plan (conflict site02)", "by mallory")
	const expectedClaimCount = 3 * 2 * 2 // Copies, authors and channels.
	f.waitUntil("claims that are marked as sent", func() bool { return f.countSentAuthorClaims() == expectedClaimCount })
	f.Apply(cluster.Kill, "site01")
	f.Apply(cluster.Start, "site01")
	alice = f.connect(0, "alice")
	f.requireExit(0, 0, "conflicts", "resolve", "p/other", "--keep", "original")
	f.collide(alice, mallory, "p/third")
	waitForMessages(6)
	alice.waitForContent("p/other", "by mallory")
	f.collide(alice, mallory, "p/other")
	waitForMessages(8)
	mails, posts := received.listReceived()
	var expectedMails, expectedPosts []string
	for _, user := range [][2]string{{"alice", "alice"}, {"mallory", "m"}} {
		for _, name := range []string{"other", "other", "plan", "third"} {
			expectedMails = append(expectedMails, fmt.Sprintf("<%s@example.test> Subject: Conflict in %s", user[1], name))
			expectedPosts = append(expectedPosts, user[0]+" "+name)
		}
	}
	require.Equal(t, expectedPosts, posts)
	require.Equal(t, expectedMails, mails)

	// Any further message is about a listed notice, and is the only one to that author about that file.
	var allowedNotices, allowedMails []string
	for _, item := range query[[]api.Conflict](f.fixture, 0, "conflicts") {
		if author := replica.ParseReplacedSave(item.Detail).User; item.IsNotice {
			allowedNotices = append(allowedNotices, author+" "+path.Base(item.Path))
			allowedMails = append(allowedMails, fmt.Sprintf("<%s@example.test> Subject: Check your edits in %s", strings.Replace(author, "mallory", "m", 1), path.Base(item.Path)))
		}
	}
	received.mu.Lock()
	defer received.mu.Unlock()
	for _, lists := range [][2][]string{{allowedNotices, received.otherNotices}, {allowedMails, received.otherMails}} {
		require.Subset(t, lists[0], lists[1])
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(lists[1]))), len(lists[1]))
	}
}

// countSentAuthorClaims counts those for conflict copies, whose IDs end with the index of an author.
func (f *fixture) countSentAuthorClaims() int { return f.countSentClaims(`-(email|webhook)-[01]$`) }

func (f *fixture) countSentClaims(keyPattern string) (claimCount int) {
	bucket := f.openBucket()
	page, err := bucket.List(f.t.Context(), objectstore.ListOptions{Prefix: ".sitefs/alerts/"})
	require.NoError(f.t, err)
	for _, listed := range page.Objects {
		object, err := bucket.Get(f.t.Context(), listed.Key, objectstore.GetOptions{})
		require.NoError(f.t, err)
		if regexp.MustCompile(keyPattern).MatchString(listed.Key) && strings.Contains(string(object.Body), `"is_sent":true`) {
			claimCount++
		}
	}
	return claimCount
}
