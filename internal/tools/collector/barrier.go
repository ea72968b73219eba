package collector

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/fleet"
	"sitefs/internal/storage/record"
)

const (
	minPollInterval = time.Second
	maxPollInterval = 5 * time.Second
	// withdrawalTimeout bounds the delay of an interrupted run's exit.
	withdrawalTimeout = 5 * time.Second
)

// holdSet has record.HashHold of the objects that gateways still use.
type holdSet map[uint64]bool

// condemn publishes a collection and waits until every gateway has acknowledged it. From then on, a
// gateway refers only to what is current, what is within the retention, and the returned holds.
func (c *Collector) condemn(ctx context.Context) (id uint64, holds holdSet, err error) {
	if c.config.IsDryRun {
		return 0, nil, nil
	}
	c.setPhase(PhaseWait)
	id = platform.NewID(c.config.Runtime)
	if err := c.publishCollection(ctx, id); err != nil {
		return id, nil, err
	}
	var disks []fleet.Disk
	backoff := platform.Backoff{Minimum: minPollInterval, Maximum: maxPollInterval}
	for deadline := c.config.Runtime.Now().Add(c.config.WaitTimeout); ; {
		collection, err := c.getOwnCollection(id)
		if err != nil {
			return id, nil, err
		}
		if disks, err = fleet.ListDisks(ctx, c.config.Runtime, c.config.Store, disks); err != nil {
			return id, nil, err
		}
		holds, awaited, err := c.checkAcknowledgements(disks, collection.Sequence)
		c.updateProgress(func(progress *Progress) { progress.AwaitedGateways = awaited })
		if err != nil || len(awaited) == 0 {
			return id, holds, err
		}
		remaining := deadline.Sub(c.config.Runtime.Now())
		if remaining <= 0 {
			return id, nil, fmt.Errorf("%w within %v: %s", ErrNotAcknowledged, c.config.WaitTimeout, strings.Join(awaited, "; "))
		}
		if err := platform.Sleep(ctx, c.config.Runtime, min(remaining, backoff.Next(c.config.Runtime))); err != nil {
			return id, nil, err
		}
	}
}

func (c *Collector) publishCollection(ctx context.Context, id uint64) error {
	collection := proto.CloneOf(c.condemnation)
	collection.Id = id
	return c.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_Collection{Collection: collection}})
}

// withdrawCollection lets history offer again what the collection id has condemned. Nothing must have been deleted under it.
func (c *Collector) withdrawCollection(ctx context.Context, id uint64) error {
	ctx, cancel := c.config.Runtime.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
	defer cancel()
	withdrawal := &record.Collection{Id: id, IsWithdrawal: true}
	if err := c.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_Collection{Collection: withdrawal}}); err != nil {
		return fmt.Errorf("withdraw the collection, whose versions restores no longer offer: %w", err)
	}
	return nil
}

func (c *Collector) getOwnCollection(id uint64) (*record.Collection, error) {
	collection, err := c.config.Index.GetCollection()
	if err == nil && collection.GetId() != id {
		err = ErrSuperseded
	}
	return collection, err
}

// confirmCollection brings the index up to the present, and fails if another collector has started:
// that one could delete an entry version while its content is moving to a key already scanned.
func (c *Collector) confirmCollection(ctx context.Context, id uint64) error {
	if c.config.IsDryRun {
		return nil
	}
	// A collection without an ID has no effect.
	if err := c.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_Collection{Collection: &record.Collection{}}}); err != nil {
		return err
	}
	_, err := c.getOwnCollection(id)
	return err
}

// waitForOpenIntents outlasts the puts of gateways that have lost their disks, which no acknowledgement
// covers. Such a put either has an open intent now, and so will be stored or fenced, or its sequencer
// will find the record of confirmCollection before its intent and refuse it.
func (c *Collector) waitForOpenIntents(ctx context.Context, id uint64) error {
	if err := c.confirmCollection(ctx, id); err != nil || c.config.IsDryRun {
		return err
	}
	awaited, err := c.listOpenIntents()
	for err == nil && len(awaited) > 0 {
		// Config.Feed fences an abandoned intent within a minute.
		if err := platform.Sleep(ctx, c.config.Runtime, minPollInterval); err != nil {
			return err
		}
		var isOpen map[intentID]bool
		isOpen, err = c.listOpenIntents()
		maps.DeleteFunc(awaited, func(intent intentID, _ bool) bool { return !isOpen[intent] })
	}
	return err
}

type intentID struct {
	key            namespace.Key
	baseGeneration uint64
}

func (c *Collector) listOpenIntents() (map[intentID]bool, error) {
	intents, err := c.config.Index.ListOpenIntents()
	isOpen := map[intentID]bool{}
	for _, intent := range intents {
		isOpen[intentID{namespace.NewKey(intent.DirectoryId, intent.Name), intent.BaseGeneration}] = true
	}
	return isOpen, err
}

// checkAcknowledgements describes the gateways that have not drained past sequence.
func (c *Collector) checkAcknowledgements(disks []fleet.Disk, sequence uint64) (holds holdSet, awaited []string, err error) {
	hasAnswered := func(acknowledgement *record.Acknowledgement) bool { return acknowledgement.DrainedSequence >= sequence }
	holds = holdSet{}
	for _, disk := range disks {
		if hasAnswered(disk.Acknowledgement) {
			for _, hash := range disk.Acknowledgement.Holds {
				holds[hash] = true
			}
		}
	}
	statuses, err := c.config.Index.ListSites()
	gateways := fleet.Fleet{Disks: disks, Statuses: statuses, ReplacedCutoff: c.startTime.Add(-c.config.ReplacedDiskTimeout)}
	return holds, gateways.ListAwaited(hasAnswered), err
}
