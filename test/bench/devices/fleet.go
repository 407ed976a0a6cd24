// Package devices sends the frames of simulated C37.118 devices through `phasordb collect`
// processes, kills those on a schedule, and reads every value back.
package devices

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/check"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	pollInterval = 100 * time.Millisecond
	// ageInterval is no multiple of a collector's batch interval, so that the samples cover all of its phases.
	ageInterval = 23 * time.Millisecond
)

// Options says where the collectors run.
type Options struct {
	Binary string
	// ConnectionFlags are the URL and the credentials of the cluster.
	ConnectionFlags []string
	// Directory receives the device files and the spools.
	Directory, LogDirectory string
	// Prefix starts the name of every device. No stream with it may exist.
	Prefix string
	Seed   uint64
	// GetGauges returns the metrics of the process at url, or nil if it does not answer.
	GetGauges func(ctx context.Context, url string) map[string]int64
}

// Results is what a Fleet has observed.
type Results struct {
	check.Findings
	// StoredPoints counts the distinct points in all versions, and ConflictingFrames the frames that are not the preferred one of their time.
	StoredPoints, ConflictingFrames int64
	// RunPoints counts those of StoredPoints that were sent after the start of Run.
	RunPoints int64
	// FrameAges has the ages of a device's newest readable frame at the end of a query.
	FrameAges []time.Duration
	// CollectorCores is the highest mean CPU use of a collector.
	CollectorCores float64
	// MaxSendLag is the longest delay of the simulator.
	MaxSendLag time.Duration
}

// Fleet is the devices of a workload, and their collectors.
type Fleet struct {
	simulator
	client      *client.Client
	collectors  []*collector
	stopSending func()
	// firstRunIndex is the index of the first frame after the start of Run.
	firstRunIndex int64
	results       Results
}

// Start returns when every device sends to every collector, and has a readable frame. The caller calls Close even after an error.
func Start(ctx context.Context, devices workload.Devices, shared *client.Client, options Options) (*Fleet, error) {
	signal := &signal{Devices: devices, prefix: options.Prefix, seed: options.Seed, start: time.Now().Truncate(time.Second).Add(time.Second)}
	f := &Fleet{simulator: simulator{signal, make([]device, devices.Count)}, client: shared}
	sending, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var sender sync.WaitGroup
	sender.Go(func() { f.results.MaxSendLag = f.sendFrames(sending) })
	f.stopSending = func() { cancel(); sender.Wait() }
	for index := range devices.Collectors {
		created, err := newCollector(signal, options, index)
		if err != nil {
			return f, err
		}
		f.collectors = append(f.collectors, created)
		go f.serve(created.listener, created.current.Load)
		if err := created.start(); err != nil {
			return f, err
		}
	}
	if err := f.waitUntilStreaming(ctx); err != nil {
		return f, err
	}
	return f, f.waitUntilReadable(ctx, func(int) int64 { return 0 })
}

func (f *Fleet) waitUntilStreaming(ctx context.Context) error {
	for index, collector := range f.collectors {
		for count := 0; count < f.Count; count = f.countStreamingDevices(collector.current.Load()) {
			if !task.System.Sleep(ctx, pollInterval) {
				return fmt.Errorf("collector %d receives %d of %d devices: %w", index, count, f.Count, ctx.Err())
			}
		}
	}
	return nil
}

// waitUntilReadable waits until the newest frame of each device has at least the clock index that getMinIndex returns for it.
func (f *Fleet) waitUntilReadable(ctx context.Context, getMinIndex func(device int) int64) error {
	for device := range f.Count {
		for {
			newest, err := f.readNewestTime(ctx, device)
			if err == nil && !newest.Before(f.getTime(getMinIndex(device))) {
				break
			}
			if !task.System.Sleep(ctx, pollInterval) {
				return fmt.Errorf("the newest frame of %s has time=%s, expected at least %s: %w",
					f.getDeviceName(device), newest, f.getTime(getMinIndex(device)), errors.Join(ctx.Err(), err))
			}
		}
	}
	return nil
}

// readNewestTime returns the newest time that all channels of a device have, or the zero time.
func (f *Fleet) readNewestTime(ctx context.Context, device int) (newest time.Time, _ error) {
	points, err := f.client.Latest(ctx, f.listStreamIDs(device))
	for index, point := range points {
		if point == nil {
			return time.Time{}, nil
		}
		if current := time.Unix(0, point.Time); index == 0 || current.Before(newest) {
			newest = current
		}
	}
	return newest, err
}

func (f *Fleet) listStreamIDs(device int) (ids []series.StreamID) {
	for _, name := range f.listStreamNames(device) {
		ids = append(ids, series.IDFromName(name))
	}
	return ids
}

// Run applies the kills, and samples the age of frames until stop is closed. It returns when both have ended.
func (f *Fleet) Run(ctx context.Context, stop <-chan struct{}) error {
	f.firstRunIndex = f.CountFrames(workload.Duration(time.Since(f.start)))
	var killError, queryError error
	var killing sync.WaitGroup
	killing.Go(func() { killError = f.applyKills(ctx) })
	random := rand.New(rand.NewPCG(f.seed, 0))
	for ticks := time.Tick(ageInterval); queryError == nil && stop != nil; {
		select {
		case <-stop:
			stop = nil
		case <-ticks:
			var newest time.Time
			newest, queryError = f.readNewestTime(ctx, f.SteppingCount+random.IntN(f.Count-f.SteppingCount))
			f.results.FrameAges = append(f.results.FrameAges, time.Since(newest))
		}
	}
	killing.Wait()
	return errors.Join(killError, queryError)
}

func (f *Fleet) applyKills(ctx context.Context) error {
	for _, kill := range f.Kills {
		collector := f.collectors[kill.Collector]
		task.System.Sleep(ctx, time.Duration(kill.Delay))
		if err := collector.current.Load().kill(); err != nil {
			return err
		}
		task.System.Sleep(ctx, time.Duration(kill.Duration))
		if err := collector.start(); err != nil {
			return err
		}
	}
	return nil
}

// Stop ends the frames, waits until the last ones are readable, and terminates the collectors.
func (f *Fleet) Stop(ctx context.Context) error {
	err := f.waitUntilStreaming(ctx)
	f.stopSending()
	err = errors.Join(err, f.waitUntilReadable(ctx, func(device int) int64 { return f.getClockIndex(device, f.devices[device].getLastSentIndex()) }))
	for _, collector := range f.collectors {
		err = errors.Join(err, collector.waitUntilDrained(ctx), collector.current.Load().terminate())
		f.results.CollectorCores = max(f.results.CollectorCores, collector.getMeanCores())
	}
	return err
}

// Results returns the observations. No other method may be running.
func (f *Fleet) Results() Results { return f.results }

// CountStreams returns the number of streams of all devices.
func (f *Fleet) CountStreams() int { return f.Count * channelCount }

// Close ends the frames and the collectors.
func (f *Fleet) Close() {
	f.stopSending()
	for _, collector := range f.collectors {
		collector.close()
	}
}
