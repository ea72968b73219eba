package pair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
)

// Each member dials the other. Both connections carry heartbeats both ways, so a standby whose disk stalls the
// one with the primary's writes is still heard on the other.

const (
	dialTimeout         = 2 * time.Second
	linkWarningInterval = 30 * time.Second
)

// peerState is what the heartbeats have told a member. Times are since the start of its process.
type peerState struct {
	announcement *pairpb.Announcement
	// sent is the timestamp of announcement, and heardAt when it arrived.
	sent    *pairpb.Timestamp
	heardAt time.Duration
	// syncLatency arrived with announcement.
	syncLatency time.Duration
	// confirmedAt is when this member sent the last heartbeat that the peer has echoed, or 0.
	confirmedAt time.Duration
	// outageAnnouncedAt is when this member sent the last heartbeat that said it lacks the store, or 0.
	outageAnnouncedAt time.Duration
	// lastError is why the last connection to the peer failed.
	lastError error
	// hasRefused says that the peer's machine has closed or refused a connection since heardAt, and hasTimedOut
	// that one has failed in any other way.
	hasRefused, hasTimedOut bool
	// isNamesake says that the last heartbeat came from another process with this member's name.
	isNamesake bool
}

// getAnnouncement requires mu.
func (m *Member) getAnnouncement() *pairpb.Announcement {
	announcement := &pairpb.Announcement{
		VolumeId: m.config.Site.Feed.VolumeID, Site: m.config.Site.Name, Member: m.config.Member, DiskId: m.state.DiskId,
		SupportedFormatVersion: namespace.FormatVersion, Role: string(m.role), Copy: m.state.Copy,
		IsLeaving: m.isLeaving, RequestsHandover: m.handoverRequestCount > 0, AcceptsMerge: true, LinksOldFiles: true, RecordsEndedSessions: true, HasUnmergedFiles: m.hasUnmergedFiles(),
		StoreAccess: m.storeAccess.getStableHealth(m.getTime()), DiskSpace: m.diskSpace.getStableHealth(m.getTime()), HasCopyMarker: m.hasCopyMarker,
		ServesFileReads: true, RequiresPeerRecovery: m.state.RequiresPeerRecovery, HasSlowDisk: m.slowDisk.isSlow,
	}
	if m.role == RolePrimary {
		announcement.UnprotectedReason = m.explainUnprotectedPrimary()
		announcement.RequestsDeparture = m.activity.requestsDeparture
		announcement.StoredChangeId = m.activity.storedChangeID
		s := m.activity.getSession()
		announcement.IsCopyingCache = s != nil && m.activity.itemSender.scannedLink.Load() != s.link
	}
	return announcement
}

// getPeer returns nil unless the peer has confirmed a recent heartbeat. It requires mu.
func (m *Member) getPeer() *pairpb.Announcement {
	if m.peer.confirmedAt == 0 || m.getTime()-m.peer.confirmedAt >= leaseDuration {
		return nil
	}
	return m.peer.announcement
}

// sendHeartbeat does nothing while an aborted term is closing, which a stalled disk can delay for ever. An abandoned
// one counts as closed: it answers no client, and acknowledges nothing that the standby lacks.
func (m *Member) sendHeartbeat(l *link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	announcement := m.getAnnouncement()
	if a := m.activity; a != nil && a.isAbandoned {
		announcement.Role, announcement.IsLeaving = string(RoleWaiting), true
	} else if a != nil && a.isAborted {
		return
	}
	m.lastHeartbeatTime = max(m.getTime(), m.lastHeartbeatTime+1)
	if announcement.StoreAccess == healthBad {
		m.peer.outageAnnouncedAt = m.lastHeartbeatTime
	}
	heartbeat := &pairpb.Heartbeat{
		Announcement: announcement, Sent: &pairpb.Timestamp{ProcessId: m.processID, Nanoseconds: int64(m.lastHeartbeatTime)}, Echo: m.peer.sent,
		SyncLatencyNanoseconds: int64(m.getAnnouncedSyncLatency()),
	}
	l.send(priorityControl, &pairpb.Header{Kind: pairpb.Header_KIND_HEARTBEAT}, marshal(heartbeat))
}

// sendHeartbeats returns an error once l is silent. waitingSince is when its receiver began to wait for a message.
func (m *Member) sendHeartbeats(l *link, waitingSince *atomic.Int64) error {
	for l.ctx.Err() == nil {
		changed := m.announcementChanged.Next()
		m.sendHeartbeat(l)
		platform.WaitTimeout(l.ctx, m.runtime, changed, heartbeatInterval)
		if m.getTime()-time.Duration(waitingSince.Load()) >= leaseDuration {
			return errors.New("the peer is silent")
		}
	}
	return nil
}

func (m *Member) checkAnnouncement(peer *pairpb.Announcement) error {
	switch own := m.config.Site; {
	case peer.GetCopy() == nil:
		return errors.New("the peer's heartbeat is incomplete")
	case peer.VolumeId != own.Feed.VolumeID:
		return fmt.Errorf("the peer belongs to volume %016x, expected %016x", peer.VolumeId, own.Feed.VolumeID)
	case peer.Site != own.Name:
		return fmt.Errorf("the peer belongs to site %q, expected %q", peer.Site, own.Name)
	case peer.Member == m.config.Member:
		return fmt.Errorf("the peer is named %q too: pair.member must differ, and pair.peer must be the other machine", peer.Member)
	}
	return nil
}

func (m *Member) receiveHeartbeat(body []byte) error {
	var heartbeat pairpb.Heartbeat
	if err := proto.Unmarshal(body, &heartbeat); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peer.isNamesake = heartbeat.Announcement.GetMember() == m.config.Member && heartbeat.Sent.GetProcessId() != m.processID
	if err := m.checkAnnouncement(heartbeat.Announcement); err != nil {
		return err
	}
	isNewProcess := heartbeat.Sent.GetProcessId() != m.peer.sent.GetProcessId()
	if !isNewProcess && heartbeat.Sent.GetNanoseconds() <= m.peer.sent.GetNanoseconds() {
		return nil // The other connection was faster.
	}
	hasChanged := !proto.Equal(heartbeat.Announcement, m.peer.announcement) || isNewProcess
	wasConfirmed := m.getPeer() != nil
	m.peer.announcement = heartbeat.Announcement
	m.peer.sent = heartbeat.Sent
	m.peer.syncLatency = time.Duration(heartbeat.SyncLatencyNanoseconds)
	m.peer.heardAt = m.getTime()
	m.peer.hasRefused, m.peer.hasTimedOut = false, false
	if heartbeat.Echo.GetProcessId() == m.processID {
		m.peer.confirmedAt = max(m.peer.confirmedAt, time.Duration(heartbeat.Echo.Nanoseconds))
	}
	if hasChanged {
		m.announcementChanged.Broadcast() // The echo tells the peer that its change has arrived.
	}
	if hasChanged || !wasConfirmed {
		m.factsChanged.Broadcast()
	}
	return nil
}

// runLink exchanges heartbeats and passes other requests to handle, until the link fails.
func (m *Member) runLink(l *link, handle func(*pairpb.Header, []byte) error) error {
	var waitingSince atomic.Int64
	waitingSince.Store(math.MaxInt64)
	tasks := platform.NewGroup(m.runtime)
	l.startTask(tasks, l.sendQueued)
	l.startTask(tasks, func() error { return m.sendHeartbeats(l, &waitingSince) })
	l.startTask(tasks, func() error { return m.runtime.NewEvent().Wait(l.ctx) }) // Only Close ends a blocked Send.
	l.startTask(tasks, func() error {
		for isIdentified := false; ; isIdentified = true {
			waitingSince.Store(int64(m.getTime()))
			message, err := l.conn.Receive()
			if waitingSince.Store(math.MaxInt64); err != nil {
				return err
			}
			header, body, err := decodeMessage(message)
			switch {
			case err != nil:
			case header.Kind == pairpb.Header_KIND_HEARTBEAT:
				err = m.receiveHeartbeat(body)
			case !isIdentified:
				err = fmt.Errorf("the first message has kind %s, expected a heartbeat", header.Kind)
			case header.Kind == pairpb.Header_KIND_RESPONSE:
				l.completeRequest(header.RequestId, body)
			default:
				err = handle(header, body)
			}
			if err != nil {
				return err
			}
		}
	})
	_ = tasks.Wait()
	return l.getError()
}

// Accept serves a connection that the peer has made, until it fails or ctx ends. It must return before the
// member's disks are closed.
func (m *Member) Accept(ctx context.Context, conn Conn) {
	r := &receiver{member: m, link: newLink(ctx, m.runtime, conn, &m.sentBytes)}
	err := m.runLink(r.link, r.handleMessage)
	r.finish(err)
}

// dialPeer keeps up the connection on which this member, as primary, sends its writes.
func (m *Member) dialPeer(ctx context.Context) error {
	for ctx.Err() == nil {
		dialContext, cancel := m.runtime.WithTimeout(ctx, dialTimeout)
		conn, err := m.config.Dial(dialContext)
		cancel()
		if err == nil {
			l := newLink(ctx, m.runtime, conn, &m.sentBytes)
			m.sendHeartbeat(l)
			m.update(func() { m.outbound = l })
			err = m.runLink(l, func(header *pairpb.Header, _ []byte) error { return newUnexpectedError(header) })
		}
		m.mu.Lock()
		if ctx.Err() == nil && (m.peer.lastError == nil || m.peer.confirmedAt > m.lastLinkWarningTime) {
			m.logger.Warn("no connection to the peer", "error", err)
			m.lastLinkWarningTime = m.getTime() + linkWarningInterval
		}
		m.outbound = nil
		m.peer.lastError = err
		m.peer.hasRefused = m.peer.hasRefused || isRefusal(err)
		m.peer.hasTimedOut = m.peer.hasTimedOut || !isRefusal(err)
		m.mu.Unlock()
		m.factsChanged.Broadcast()
		_ = platform.Sleep(ctx, m.runtime, heartbeatInterval)
	}
	return nil
}

func isRefusal(err error) bool {
	return slices.ContainsFunc([]error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF}, func(refusal error) bool { return errors.Is(err, refusal) })
}

func newUnexpectedError(header *pairpb.Header) error {
	return fmt.Errorf("unexpected message of kind %s for name %q", header.Kind, header.Name)
}
