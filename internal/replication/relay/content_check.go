package relay

import (
	"context"
	"errors"

	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// maxActiveCheckCount bounds the memory of a relay's checks, at about 16 MiB each.
const maxActiveCheckCount = 16

// CanCheckContent implements cache.ContentChecker.
func (c *Client) CanCheckContent() bool {
	r, _ := c.selectRoute(nil)
	return r != nil
}

// CheckContent implements cache.ContentChecker. It tries one relay, since the caller can transfer the bytes instead.
func (c *Client) CheckContent(ctx context.Context, check *record.ContentCheck) error {
	r, session := c.selectRoute(nil)
	if r == nil {
		return errors.New("no relay is usable")
	}
	return c.sendCheck(ctx, session, check)
}

func (c *Client) sendCheck(ctx context.Context, session *transport.Session, check *record.ContentCheck) error {
	_, err := sendToRelay(ctx, session, serviceCheck, &relaypb.Request{VolumeId: c.config.VolumeID}, record.Encode(check))
	return err
}

func (s *Server) handleCheck(stream *transport.Stream) error {
	request := &relaypb.Request{}
	body, err := receiveMessage(stream, request)
	if err != nil {
		return err
	}
	return sendResponse(stream, objectstore.Object{}, s.runCheck(stream.Context(), request, body), 0)
}

func (s *Server) runCheck(ctx context.Context, request *relaypb.Request, body []byte) error {
	check := &record.ContentCheck{}
	if err := errors.Join(s.checkVolume(request.VolumeId), record.Decode(body, check)); err != nil {
		return err
	}
	if err := s.checks.Acquire(ctx); err != nil {
		return err
	}
	defer s.checks.Release()
	return s.verifier.RunContentCheck(ctx, objectstore.WithPrefix(s.monitor, s.Prefix), s.monitor, check)
}
