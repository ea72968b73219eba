package bench

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"sitefs/testbed/workload"
)

// measureIdleServer sets idleCoreShare. A gateway's heartbeats cost more the slower the machine wakes threads.
func (t *trial) measureIdleServer(ctx context.Context) (err error) {
	_, t.idleCoreShare, err = t.sampleServerCPU(ctx, time.Second)
	t.addValue("idle: server CPU, % of a core", 100*t.idleCoreShare)
	return err
}

// waitForIdleServer returns the server's CPU seconds once it is idle. Background
// work such as uploading is thereby charged to the operations that caused it.
func (t *trial) waitForIdleServer(ctx context.Context) (cpuSeconds float64, err error) {
	const interval, maxExtraCoreShare = 500 * time.Millisecond, 0.03
	for deadline := time.Now().Add(time.Minute); ; {
		cpuSeconds, coreShare, err := t.sampleServerCPU(ctx, interval)
		if err != nil || coreShare < t.idleCoreShare+maxExtraCoreShare {
			return cpuSeconds, err
		}
		if time.Now().After(deadline) {
			t.options.Logger.Warn("the server is still busy after a minute, so its CPU time is charged to the next operation")
			return cpuSeconds, nil
		}
	}
}

// sampleServerCPU returns the server's CPU seconds after interval, and the share of a core that it used meanwhile.
func (t *trial) sampleServerCPU(ctx context.Context, interval time.Duration) (cpuSeconds, coreShare float64, err error) {
	cpuBefore, err := readGroupCPUSeconds(t.serverProcessID)
	if err != nil {
		return 0, 0, err
	}
	if !workload.Sleep(ctx, interval) {
		return 0, 0, ctx.Err()
	}
	cpuSeconds, err = readGroupCPUSeconds(t.serverProcessID)
	return cpuSeconds, max(0, cpuSeconds-cpuBefore) / interval.Seconds(), err
}

// readGroupCPUSeconds sums the user and system time of a process group and of its ended children.
func readGroupCPUSeconds(groupID int) (float64, error) {
	const ticksPerSecond = 100
	processes, err := procfs.AllProcs()
	tickCount := 0
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PGRP == groupID {
			tickCount += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return float64(tickCount) / ticksPerSecond, err
}
