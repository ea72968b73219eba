package pair

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/server/site"
)

// A copy is replaced only once all of its state is in the bucket or in the primary's copy (mayDiscardCopy). A
// recovery stores the pending changes, and sends the rest of the journal's state. This file also sends the files
// beside the journal, which can differ although the journal does not.

// mergedRootFiles lacks "connections", whose connections have ended with the term.
var mergedRootFiles = []string{site.PartUnflushedWrites, site.PartBlockedUsers}

var errNoPrimary = errors.New("no primary accepts a merge")

// mergeRequest is a KIND_MERGE that the primary has not answered.
type mergeRequest struct {
	link *link
	receivedMessage
}

func (r mergeRequest) sendResult(isKnown bool, err error) {
	result := &pairpb.MergeResult{IsKnown: isKnown}
	if err != nil {
		result.Error = []byte(err.Error())
	}
	r.link.sendResponse(r.header.RequestId, marshal(result))
}

// queueMerge does not block the link, which also carries heartbeats.
func (m *Member) queueMerge(l *link, header *pairpb.Header, body []byte) {
	request := mergeRequest{l, receivedMessage{header, slices.Clone(body)}}
	m.update(func() {
		if a := m.activity; a != nil && a.acceptsMerges {
			a.mergeRequests = append(a.mergeRequests, request)
		} else {
			request.sendResult(false, errNoPrimary)
		}
	})
}

// receiveState is site.Membership.ReceiveState.
func (m *Member) receiveState(ctx context.Context, a *activity, merge site.MergeFunc) error {
	m.update(func() { a.acceptsMerges = true })
	for isRunning := true; isRunning; {
		isRunning = m.waitUntil(ctx, func() bool { return len(a.mergeRequests) > 0 }) == nil && ctx.Err() == nil
		var requests []mergeRequest
		m.update(func() { requests, a.mergeRequests, a.acceptsMerges = a.mergeRequests, nil, isRunning })
		for _, request := range requests {
			if isRunning {
				request.sendResult(merge(ctx, request.header.Name, request.body))
			} else {
				request.sendResult(false, errNoPrimary)
			}
		}
	}
	return nil
}

// sendPart is a site.MergeFunc that runs on the primary.
func (m *Member) sendPart(ctx context.Context, name string, data []byte) (isKnown bool, err error) {
	m.mu.Lock()
	l, peer := m.outbound, m.getPeer()
	m.mu.Unlock()
	if l == nil || !isMergingPrimary(peer) {
		return false, errNoPrimary
	}
	sent, result := l.sendRequest(priorityBlob, &pairpb.Header{Kind: pairpb.Header_KIND_MERGE, Name: name}, data), &pairpb.MergeResult{}
	if err := sent.done.Wait(ctx); err != nil {
		return false, err
	}
	if err = sent.waitForLink(); err == nil {
		err = proto.Unmarshal(sent.response, result)
	}
	if len(result.Error) > 0 {
		err = errors.New(string(result.Error))
	}
	return result.IsKnown, err
}

// mergeIntoPrimary repeats send until it succeeds, ctx ends or the peer is no primary that accepts it.
func (m *Member) mergeIntoPrimary(ctx context.Context, send func(context.Context, site.MergeFunc) error) (isMerged bool) {
	for backoff := (platform.Backoff{Minimum: heartbeatInterval, Maximum: slowPollInterval}); ; {
		err := send(ctx, m.sendPart)
		m.mu.Lock()
		hasPrimary := isMergingPrimary(m.getPeer()) // It refuses merges until its site is open.
		m.mu.Unlock()
		if err == nil || errors.Is(err, errNoPrimary) && !hasPrimary || ctx.Err() != nil {
			return err == nil
		}
		m.logger.Warn("the primary has not merged this member's state yet", "error", err)
		_ = backoff.Sleep(ctx, m.runtime)
	}
}

// hasUnmergedFiles requires mu.
func (m *Member) hasUnmergedFiles() bool { return m.state.Copy.HasServedAlone && !m.areFilesMerged }

// mergeFiles does not wait for a recovery, since a block or a record of discarded writes is needed at once.
func (m *Member) mergeFiles(ctx context.Context) error {
	var termCount int
	isDue := func() bool {
		termCount = m.termCount
		return (m.role == RoleWaiting || m.role == RoleRecovering) && m.hasUnmergedFiles() && isMergingPrimary(m.getPeer())
	}
	for ctx.Err() == nil && m.waitUntil(ctx, isDue) == nil {
		if m.mergeIntoPrimary(ctx, m.sendFiles) {
			m.update(func() { m.areFilesMerged = termCount == m.termCount })
		} else {
			_ = platform.Sleep(ctx, m.runtime, heartbeatInterval)
		}
	}
	return nil
}

func (m *Member) sendFiles(ctx context.Context, merge site.MergeFunc) error {
	active, _ := getSlots(m.getState())
	for _, name := range mergedRootFiles {
		file, err := m.config.Disk.Open(active.getPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if _, err := merge(ctx, name, data); err != nil {
			return err
		}
	}
	return nil
}
