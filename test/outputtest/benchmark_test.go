//go:build e2e

package outputtest

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

// The benchmarks need -benchtime 1x. They run the command on one thread, and on the CPUs in PHASORDB_BENCH_CPUS if that is set.
const (
	fleetDeviceCount = 2000
	fleetPhasorCount = 9
	// A device has a status word, the phasors, the frequency and its rate of change.
	fleetStreamCount = 2*fleetPhasorCount + 3
	fleetBatchPeriod = 50 * time.Millisecond
	warmUpDuration   = 5 * time.Second
	measuredDuration = 20 * time.Second
)

func getFleetPrefix(device int) string { return fmt.Sprintf("fleet/%d/%04d::", device%4, device) }

// fillFleetFrame sets the values of a device. The frequency of each is low for one second in 100, and the devices take turns.
func fillFleetFrame(values []float64, device int, index, rate int64) {
	for column := 1; column < fleetStreamCount; column++ {
		values[column] = float64((index*31+int64(device*column)*17)%4096) / 1024
	}
	if values[0], values[fleetStreamCount-2] = 0, 60; (index+int64(device)*rate/20)/rate%100 == 0 {
		values[fleetStreamCount-2] = 59
	}
}

// startFleet writes the frames of each device in batches, as a collector does, until stop is called or the benchmark ends.
func startFleet(b *testing.B, rate int64) (f *fixture, stop func()) {
	f = startFixture(b, localcluster.Config{NodeCount: 2, CoordinatorCount: 1})
	var sets []*client.StreamSet
	for device := range fleetDeviceCount {
		prefix := getFleetPrefix(device)
		streams := []series.Stream{newStream(prefix+"status", "kind", "status")}
		for phasor := range fleetPhasorCount {
			name := fmt.Sprint(prefix, "P", phasor)
			streams = append(streams, newStream(name+".magnitude", "unit", []string{"V", "A"}[phasor%2]), newStream(name+".angle", "unit", "rad"))
		}
		streams = append(streams, newStream(prefix+"frequency", "kind", "frequency", "unit", "Hz"), newStream(prefix+"rocof", "unit", "Hz/s"))
		set, err := f.writer.NewStreamSet(streams)
		require.NoError(b, err)
		_, err = f.writer.CreateStreams(b.Context(), streams...)
		require.NoError(b, err)
		sets = append(sets, set)
	}
	require.NoError(b, f.writer.Flush(b.Context()))
	var group sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	group.Go(func() { writeFleet(ctx, sets, rate) })
	b.Cleanup(group.Wait)
	return f, stop
}

func writeFleet(ctx context.Context, sets []*client.StreamSet, rate int64) {
	ticker := time.NewTicker(fleetBatchPeriod)
	defer ticker.Stop()
	for next := time.Now().Unix() * rate; ctx.Err() == nil; <-ticker.C {
		var times []int64
		for ; getFrameTime(next, rate) <= time.Now().UnixNano(); next++ {
			times = append(times, getFrameTime(next, rate))
		}
		values := make([]float64, len(times)*fleetStreamCount)
		for device, set := range sets {
			for row := range times {
				fillFleetFrame(values[row*fleetStreamCount:], device, next-int64(len(times)-row), rate)
			}
			_, _ = set.Write(ctx, times, values) // The results show missing frames.
		}
	}
}

func (f *fixture) startMeasuredCommand(b *testing.B, arguments ...string) *process {
	b.Setenv("GOMAXPROCS", "1")
	var prefix []string
	if cpus := os.Getenv("PHASORDB_BENCH_CPUS"); cpus != "" {
		prefix = []string{"taskset", "--cpu-list", cpus}
	}
	return f.startWithPrefix(b, prefix, arguments)
}

// measureUsage reports the processor time of p during measuredDuration, and its peak memory.
func (p *process) measureUsage(b *testing.B) {
	readStatistics := func() (cpuSeconds float64, peakBytes uint64) {
		process, err := procfs.NewProc(p.Process.Pid)
		require.NoError(b, err)
		statistics, err := process.Stat()
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		return statistics.CPUTime(), status.VmHWM
	}
	before, _ := readStatistics()
	time.Sleep(measuredDuration)
	after, peakBytes := readStatistics()
	b.ReportMetric((after-before)/measuredDuration.Seconds(), "cores")
	b.ReportMetric(float64(peakBytes)/(1<<20), "MiB")
}

func reportDelays(b *testing.B, delays []time.Duration, name string) {
	slices.Sort(delays)
	for label, index := range map[string]int{"p50": len(delays) / 2, "p99": len(delays) * 99 / 100, "max": len(delays) - 1} {
		b.ReportMetric(delays[index].Seconds()*1000, name+"-"+label+"-ms")
	}
}

// BenchmarkPublish sends the fleet in four outputs with the default wait, and checks each unflagged value.
func BenchmarkPublish(b *testing.B) {
	const outputCount, wait = 4, 500 * time.Millisecond
	for _, rate := range []int64{30, 60, 120} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			f, _ := startFleet(b, rate)
			address, content := testport.ReserveAddress(b), ""
			for output := range outputCount {
				content += fmt.Sprintf("[[output]]\nid_code = %d\nlisten = %q\nrate = %d\nconfig_frame = 3\nprefixes = ['fleet/%d/']\n", output+1, address, rate, output)
			}
			publish := f.startMeasuredCommand(b, "publish", writeFile(b, content))
			publish.waitForLog(b, "serving")
			time.Sleep(warmUpDuration)
			var group sync.WaitGroup
			var delays [outputCount][]time.Duration
			var flaggedCounts [outputCount]float64
			for output := range outputCount {
				r := connectReceiver(b, address, uint16(output+1))
				config := r.readConfig()
				r.sendCommand(c37118.CommandStart)
				group.Go(func() {
					actual, expected := []float64(nil), make([]float64, fleetStreamCount)
					for range int64(measuredDuration.Seconds()) * rate {
						frame := r.readFrame()
						index := int64(frame.Seconds)*rate + int64(frame.Fraction)*rate/int64(config.TimeBase)
						delays[output] = append(delays[output], time.Since(time.Unix(0, getFrameTime(index, rate)))-wait)
						actual = config.AppendValues(actual[:0], frame.Body)
						for station := range config.Stations {
							fillFleetFrame(expected, station*outputCount+output, index, rate)
							if values := actual[station*fleetStreamCount:][:fleetStreamCount]; values[0] == absentStatus {
								flaggedCounts[output]++
							} else if !slices.Equal(values, expected) {
								b.Errorf("station %d of output %d has %v, expected %v", station, output, values, expected)
								return
							}
						}
					}
				})
			}
			publish.measureUsage(b)
			group.Wait()
			reportDelays(b, slices.Concat(delays[:]...), "lateness")
			flaggedCount := 0.0
			for _, count := range flaggedCounts {
				flaggedCount += count
			}
			b.ReportMetric(100*flaggedCount/(fleetDeviceCount*measuredDuration.Seconds()*float64(rate)), "%flagged")
		})
	}
}

const fleetRules = `
[[rule]]
name = "low"
for_each = { tags = { kind = "frequency" } }
expression = '"{prefix}frequency"'
below = 59.5
for = "200ms"
webhook = %q

[[rule]]
name = "power"
for_each = { tags = { kind = "frequency" } }
expression = 'real_power("{prefix}P0", "{prefix}P1")'
store = "{prefix}power"
`

// BenchmarkRules runs an alarm and a derived stream for each device. A delay starts at the time of the sample.
func BenchmarkRules(b *testing.B) {
	for _, rate := range []int64{30, 60, 120} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			f, stopFleet := startFleet(b, rate)
			hook := startWebhook(b)
			rules := f.startMeasuredCommand(b, "rules", writeFile(b, fmt.Sprintf(fleetRules, hook.URL)))
			rules.waitForLog(b, "evaluating alarms")
			time.Sleep(2 * warmUpDuration) // The derived streams compute their history meanwhile.
			start := time.Now()
			rules.measureUsage(b)
			end := time.Now()
			var delays []time.Duration
			const eventsPerSecond = 40 // 20 alarms are raised and cleared.
			for deadline := end.Add(waitTimeout); float64(len(delays)) < eventsPerSecond*end.Sub(start).Seconds()-4; {
				require.True(b, time.Now().Before(deadline), "the webhook has received %d events", len(delays))
				time.Sleep(time.Second)
				delays = nil
				for _, event := range hook.listEvents() {
					if event.Time.After(start) && event.Time.Before(end) {
						delays = append(delays, event.receivedAt.Sub(event.Time))
					}
				}
			}
			reportDelays(b, delays, "alarm")
			var ids []series.StreamID
			for device := range fleetDeviceCount {
				ids = append(ids, series.IDFromName(getFleetPrefix(device)+"power"))
			}
			now := time.Now()
			points, err := f.connection.Latest(b.Context(), ids)
			require.NoError(b, err)
			delays = nil
			for _, point := range points {
				delays = append(delays, now.Sub(time.Unix(0, point.Time)))
			}
			reportDelays(b, delays, "derived")
			stopFleet()
			for device := 0; device < fleetDeviceCount; device += 50 {
				expected, err := f.queryQuantity(b, fmt.Sprintf(`real_power("%sP0", "%[1]sP1")`, getFleetPrefix(device)), 0)
				require.NoError(b, err)
				count, _ := slices.BinarySearch(expected.Times, end.UnixNano())
				for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
					actual, err := f.connection.Raw(b.Context(), ids[device], series.Interval{End: end.UnixNano()})
					require.NoError(b, err)
					if slices.Equal(expected.Values[:count], actual.Values) {
						break
					}
					require.True(b, time.Now().Before(deadline), "device %d has %d points, expected %d", device, len(actual.Values), count)
				}
			}
		})
	}
}
