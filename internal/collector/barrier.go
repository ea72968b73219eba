package collector

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

const (
	minPollInterval = time.Second
	maxPollInterval = 5 * time.Second
)

// holdSet has record.HashHold of the objects that gateways still use.
type holdSet map[uint64]bool

// disk is one registered gateway.
type disk struct {
	objectstore.ObjectInfo
	site            string
	acknowledgement *record.Acknowledgement
}

// condemn publishes a collection and waits until every gateway has acknowledged it. From then on, a
// gateway refers only to what is current, what is within the retention, and the returned holds.
func (c *Collector) condemn(ctx context.Context) (id uint64, holds holdSet, err error) {
	if c.config.IsDryRun {
		return 0, nil, nil
	}
	c.setPhase(PhaseWait)
	id = platform.NewID(c.config.Runtime)
	if err := c.publishCollection(ctx, id); err != nil {
		return 0, nil, err
	}
	disks := map[string]*disk{}
	backoff := platform.Backoff{Minimum: minPollInterval, Maximum: maxPollInterval}
	for deadline := c.config.Runtime.Now().Add(c.config.WaitTimeout); ; {
		collection, err := c.getOwnCollection(id)
		if err != nil {
			return 0, nil, err
		}
		holds, awaited, err := c.readAcknowledgements(ctx, disks, collection.Sequence)
		c.updateProgress(func(progress *Progress) { progress.AwaitedGateways = awaited })
		if err != nil || len(awaited) == 0 {
			return id, holds, err
		}
		remaining := deadline.Sub(c.config.Runtime.Now())
		if remaining <= 0 {
			return 0, nil, fmt.Errorf("%w within %v: %s", ErrNotAcknowledged, c.config.WaitTimeout, strings.Join(awaited, "; "))
		}
		if err := platform.Sleep(ctx, c.config.Runtime, min(remaining, backoff.Next(c.config.Runtime))); err != nil {
			return 0, nil, err
		}
	}
}

func (c *Collector) publishCollection(ctx context.Context, id uint64) error {
	collection := proto.CloneOf(c.condemnation)
	collection.Id = id
	return c.config.Feed.Publish(ctx, &record.Record{Kind: &record.Record_Collection{Collection: collection}})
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

// readAcknowledgements describes the gateways that have not drained past sequence.
func (c *Collector) readAcknowledgements(ctx context.Context, known map[string]*disk, sequence uint64) (holds holdSet, awaited []string, err error) {
	disks, err := c.listDisks(ctx, known, sequence)
	if err != nil {
		return nil, nil, err
	}
	statuses, err := c.config.Index.ListSites()
	if err != nil {
		return nil, nil, err
	}
	isRetired, hasAnswered := map[string]bool{}, map[string]bool{}
	for _, status := range statuses {
		isRetired[status.Site] = status.IsRetired
		if !status.IsRetired && !slices.ContainsFunc(disks, func(d *disk) bool { return d.site == status.Site }) {
			awaited = append(awaited, fmt.Sprintf("site %q has no object under %s", status.Site, record.AcknowledgementPrefix))
		}
	}
	holds = holdSet{}
	for _, d := range disks {
		if d.acknowledgement.DrainedSequence >= sequence {
			hasAnswered[d.site] = true
			for _, hash := range d.acknowledgement.Holds {
				holds[hash] = true
			}
		}
	}
	for _, d := range disks {
		isReplaced := hasAnswered[d.site] && c.startTime.Sub(d.LastModified) > c.config.ReplacedDiskTimeout
		if d.acknowledgement.DrainedSequence < sequence && !isRetired[d.site] && !isReplaced {
			awaited = append(awaited, fmt.Sprintf("site %q (disk %s) last answered at %s", d.site, path.Base(d.Key), d.LastModified.UTC().Format(time.RFC3339)))
		}
	}
	return holds, awaited, nil
}

// listDisks returns the registered disks. known keeps their objects between calls.
func (c *Collector) listDisks(ctx context.Context, known map[string]*disk, sequence uint64) (disks []*disk, err error) {
	err = objectstore.VisitVersions(ctx, c.config.Runtime, c.config.Store, record.AcknowledgementPrefix, func(keys [][]objectstore.ObjectInfo) error {
		for _, versions := range keys {
			current := versions[0]
			if current.IsDeleteMarker {
				continue
			}
			if d := known[current.Key]; d == nil || d.VersionID != current.VersionID && d.acknowledgement.DrainedSequence < sequence {
				object, err := c.config.Store.Get(ctx, current.Key, objectstore.GetOptions{})
				if err != nil {
					return err
				}
				d = &disk{current, path.Dir(strings.TrimPrefix(current.Key, record.AcknowledgementPrefix)), &record.Acknowledgement{}}
				if err := record.Decode(object.Body, d.acknowledgement); err != nil {
					return fmt.Errorf("decode %q: %w", current.Key, err)
				}
				known[current.Key] = d
			}
			disks = append(disks, known[current.Key])
		}
		return nil
	})
	return disks, err
}
