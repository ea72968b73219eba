package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

// sparePeriod is how long a third of the sites is left alone. Without it no site
// would stay connected for 30 seconds, and the freshness check could not fail.
const sparePeriod = 75 * time.Second

// plannedFault is one fault and its recovery.
type plannedFault struct {
	// slot is held for the fault's duration. All store nodes share one, so that a
	// majority keeps its data and a second disk is lost only after the first has caught up.
	slot     string
	nodes    []string
	action   cluster.Action
	duration time.Duration
	// recoveryTime is how long slot stays held after the fault.
	recoveryTime time.Duration
}

// injector injects overlapping random faults.
type injector struct {
	recorder   *recorder
	random     *rand.Rand
	start      time.Time
	busySlots  sync.Map
	hasFailure atomic.Bool
}

func newInjector(r *recorder) *injector {
	return &injector{recorder: r, random: rand.New(rand.NewPCG(r.options.Seed, 0)), start: time.Now()}
}

// run returns when every fault has been injected and has ended, or a node has failed to recover.
func (i *injector) run(ctx context.Context) {
	options := i.recorder.options
	var faults sync.WaitGroup
	defer faults.Wait()
	for count := 0; count < options.FaultCount && !i.hasFailure.Load() && ctx.Err() == nil; {
		fault := i.drawFault()
		if _, isBusy := i.busySlots.LoadOrStore(fault.slot, true); isBusy {
			workload.Sleep(ctx, 20*time.Millisecond)
			continue
		}
		count++
		faults.Go(func() {
			defer i.busySlots.Delete(fault.slot)
			i.injectFault(ctx, fault)
			workload.Sleep(ctx, fault.recoveryTime)
		})
		workload.Sleep(ctx, time.Duration(i.random.ExpFloat64()/options.FaultsPerSecond*float64(time.Second)))
	}
}

// ListOverloadActions returns the faults that degrade a part of the cluster without stopping it.
func ListOverloadActions() []cluster.Action {
	return []cluster.Action{cluster.SlowStore, cluster.ThrottleStore, cluster.SlowDisk, cluster.FlapLink}
}

// drawOverloadFault returns one of actions, for up to twice the time in which a change has to appear.
func (i *injector) drawOverloadFault(actions []string) plannedFault {
	fault := plannedFault{
		slot:     WholeStore,
		action:   cluster.Action(actions[i.random.IntN(len(actions))]),
		duration: 20*time.Second + time.Duration(i.random.Int64N(int64(40*time.Second))),
		// Without it the store would never work for long enough that freshness is due.
		recoveryTime: workload.VisibilityTimeout + 5*time.Second,
	}
	if sites := i.recorder.description.Sites; fault.action == cluster.SlowDisk || fault.action == cluster.FlapLink {
		fault.slot = sites[i.random.IntN(len(sites))].Name
	}
	fault.nodes = []string{fault.slot}
	return fault
}

func (i *injector) drawFault() plannedFault {
	if actions := i.recorder.options.OverloadActions; len(actions) > 0 {
		return i.drawOverloadFault(actions)
	}
	description := i.recorder.description
	fault := plannedFault{
		action:   []cluster.Action{cluster.Kill, cluster.Pause, cluster.Partition}[i.random.IntN(3)],
		duration: 100*time.Millisecond + time.Duration(i.random.Int64N(int64(4*time.Second))),
	}
	switch draw := i.random.Float64(); {
	case draw < 0.15 && len(description.StoreAddresses) > 0:
		i.selectStoreNodes(&fault, len(description.StoreAddresses))
		return fault
	case draw < 0.3 && len(description.Sequencers) > 0:
		fault.slot = fmt.Sprintf("sequencer%d", 1+i.random.IntN(len(description.Sequencers)))
	default:
		siteIndex := i.random.IntN(len(description.Sites))
		if len(description.Sites) > 1 && siteIndex%3 == int(time.Since(i.start)/sparePeriod)%3 {
			return i.drawFault()
		}
		fault.slot = description.Sites[siteIndex].Name
	}
	// Some faults outlast the 5 s read timeout, and a few the 60 s after which intents are fenced.
	switch draw := i.random.Float64(); {
	case draw < 0.006:
		fault.duration += 70 * time.Second
	case draw < 0.06:
		fault.duration += 8 * time.Second
	}
	fault.nodes = []string{fault.slot}
	return fault
}

func (i *injector) selectStoreNodes(fault *plannedFault, nodeCount int) {
	fault.slot = WholeStore
	draw := i.random.Float64()
	if draw < 0.03 {
		fault.duration += 6 * time.Second
		for index := range nodeCount {
			fault.nodes = append(fault.nodes, fmt.Sprintf("store%d", index+1))
		}
		return
	}
	fault.nodes = []string{fmt.Sprintf("store%d", 1+i.random.IntN(nodeCount))}
	// Copying a disk or catching up moves the whole store, so these faults are rare.
	if nodeCount > 1 && draw < 0.045 {
		fault.action = cluster.EmptyDisk
	} else if nodeCount > 1 && draw < 0.06 {
		fault.action = cluster.OldDisk
	}
}

func (i *injector) injectFault(ctx context.Context, fault plannedFault) {
	r := i.recorder
	record := Fault{Node: fault.nodes[0], Action: string(fault.action), Start: time.Now()}
	if fault.slot == WholeStore && len(fault.nodes) == len(r.description.StoreAddresses) {
		record.Node = WholeStore
	}
	begin, end := fault.action, fault.action
	switch fault.action {
	case cluster.Kill:
		end = cluster.Start
	case cluster.Pause:
		end = cluster.Resume
	case cluster.Partition, cluster.FlapLink:
		end = cluster.Heal
	case cluster.SlowStore, cluster.ThrottleStore:
		end = cluster.RestoreStore
	case cluster.SlowDisk:
		end = cluster.RestoreDisk
	case cluster.OldDisk:
		begin = cluster.SnapshotDisk
	case cluster.EmptyDisk:
		begin = cluster.Kill
	}
	// An interrupted run still ends its faults, so that the cluster stays usable.
	err := i.applyAction(context.WithoutCancel(ctx), begin, fault.nodes)
	workload.Sleep(ctx, fault.duration)
	err = errors.Join(err, i.applyAction(context.WithoutCancel(ctx), end, fault.nodes))
	if end == cluster.Start && len(fault.nodes) > 1 {
		// Start does not wait for a store node to catch up while a peer is still down.
		err = errors.Join(err, i.applyAction(context.WithoutCancel(ctx), end, fault.nodes))
	}
	if err != nil {
		i.hasFailure.Store(true)
		r.addNodeFailure(fmt.Errorf("%s of %v: %w", fault.action, fault.nodes, err))
	}
	record.End = time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Faults = append(r.history.Faults, record)
}

func (i *injector) applyAction(ctx context.Context, action cluster.Action, nodes []string) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return i.recorder.description.ApplyFault(ctx, action, node) })
	}
	return group.Wait()
}
