package collector

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/sender"
	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/source/c37118source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

// pipeDevices runs devices on the fake clock of synctest. Each answers every request for its configuration.
type pipeDevices struct {
	t      *testing.T
	config *c37118.Config
	mutex  sync.Mutex
	// conns has the open connections by address.
	conns map[string][]net.Conn
	// answersOnce makes a connection get only one configuration.
	answersOnce bool
	// status is the STAT word of sendFrames.
	status uint16
}

func simulateDevices(t *testing.T, run func(*testing.T, *pipeDevices)) {
	synctest.Test(t, func(t *testing.T) {
		run(t, &pipeDevices{t: t, config: testframes.BuildConfig(1, "VA"), conns: map[string][]net.Conn{}})
	})
}

func (p *pipeDevices) dial(_ context.Context, _, address string) (net.Conn, error) {
	collectorEnd, conn := net.Pipe()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conns[address] = append(p.conns[address], conn)
	go func() {
		defer conn.Close()
		buffer, isAnswered := make([]byte, 100), false
		for size, err := conn.Read(buffer); err == nil; size, err = conn.Read(buffer) {
			isRequest := c37118.Command(buffer[size-3]) == c37118.CommandSendConfig2
			if isRequest && (!isAnswered || !p.answersOnce) {
				_, _ = conn.Write(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, p.config)) // The next read fails too.
				isAnswered = true
			}
		}
	}()
	return collectorEnd, nil
}

// start runs a collector with the intervals of the command. It has the device "site", unless adjust changes that.
func (p *pipeDevices) start(disk *memfs.Disk, destination *fakeDestination, adjust func(*Options)) *harness {
	h := startCollector(p.t, disk, func(options *Options) {
		options.Store, options.Dial, options.BatchInterval, options.SyncDelay = destination, p.dial, 50*time.Millisecond, time.Second
		if options.SilenceTimeout, options.ConfirmationTimeout, options.DrainTimeout = time.Hour, 2*time.Second, 5*time.Second; adjust != nil {
			adjust(options)
		}
	}, newPipeDevice("site"))
	h.destination = destination
	time.Sleep(time.Second / 2)
	return h
}

func newPipeDevice(name string) c37118source.Device {
	return c37118source.Device{Name: name, IDCode: testframes.IDCode, Address: "tcp://" + name + ":1"}
}

// sendFrames sends the frames [start, end) to every collector, 10 at a time. Their magnitudes are their indexes plus offset.
func (p *pipeDevices) sendFrames(start, end, offset int) {
	for first := start; first < end; first += 10 {
		var stream []byte
		new(c37118.Splitter).Push(testframes.EncodeData(testframes.IDCode, p.config, p.status, first, min(first+10, end)), func(frame c37118.Frame) {
			binary.BigEndian.PutUint16(frame.Body[2:], binary.BigEndian.Uint16(frame.Body[2:])+uint16(offset))
			stream = frame.AppendTo(stream)
		})
		p.mutex.Lock()
		conns := slices.Concat(slices.Collect(maps.Values(p.conns))...)
		p.mutex.Unlock()
		for _, conn := range conns {
			_, _ = conn.Write(stream) // The collector can have closed it.
		}
		time.Sleep(10 * time.Second / testframes.Rate)
	}
}

// kill returns the disk as it is now. The collector then stops without effect on destination, which must be paused.
func (h *harness) kill(disk *memfs.Disk) *memfs.Disk {
	synctest.Wait()
	survivor := disk.Clone()
	_ = h.stop()
	h.destination.setPaused(true, errors.New("the collector is killed"))
	return survivor
}

func newPausedDestination() *fakeDestination {
	destination := newFakeDestination()
	destination.isPaused = true
	return destination
}

func TestOutage(t *testing.T) {
	t.Run("LargerThanMemoryAcrossAPowerLoss", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			const frameCount, memoryBytes = 5000, 4 << 10
			disk := memfs.New()
			h := p.start(disk, newPausedDestination(), func(options *Options) { options.MaxMemoryBytes = memoryBytes })
			p.sendFrames(0, frameCount, 0)
			require.NoError(t, h.stop())
			require.Greater(t, disk.UsedBytes(), int64(4*memoryBytes))
			disk.Crash(rand.New(rand.NewPCG(1, 2)))

			restarted := p.start(disk, newFakeDestination(), nil)
			restarted.destination.requireFrames(t, testStream, 0, frameCount, 1)
			require.NoError(t, restarted.stop())
			require.NotContains(t, restarted.log.String(), "level=ERROR")
			directory, err := disk.Open()
			require.NoError(t, err)
			names, err := directory.List()
			require.NoError(t, err)
			require.Equal(t, []string{"channels.json", "layouts.json", "stations.json"}, names)
		})
	})
	t.Run("KillLosesNoBatchAndIsReported", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			disk := memfs.New()
			h := p.start(disk, newPausedDestination(), nil)
			p.sendFrames(0, 170, 0)
			restarted := p.start(h.kill(disk), newFakeDestination(), nil)
			restarted.destination.requireFrames(t, testStream, 0, 170, 1)
			require.NoError(t, restarted.stop())
			require.Zero(t, restarted.spool.GetUsage())
			require.Contains(t, restarted.log.String(), "did not stop cleanly")
		})
	})
	t.Run("FullBufferCountsEveryDroppedFrame", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			const frameCount = 3000
			h := p.start(memfs.New(), newPausedDestination(), func(options *Options) { options.MaxMemoryBytes, options.MaxSpoolBytes = 8<<10, 8<<10 })
			p.sendFrames(0, frameCount, 0)
			h.destination.setPaused(false, nil)
			require.NoError(t, h.stop())
			require.Positive(t, h.getCount(source.DroppedFrames))
			require.Equal(t, frameCount, len(h.destination.getPoints(testStream))+h.getCount(source.DroppedFrames))
			require.Contains(t, h.log.String(), "the buffer is full")
		})
	})
	t.Run("FailedWritesAreRepeated", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			h := p.start(memfs.New(), newPausedDestination(), nil)
			for start := 0; start < 600; start += 200 {
				p.sendFrames(start, start+200, 0)
				h.destination.setPaused(start < 400, errors.New("the write failed"))
			}
			h.destination.requireFrames(t, testStream, 0, 600, 1)
		})
	})
}

func TestDiskFault(t *testing.T) {
	t.Run("StopsNoDelivery", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			disk := memfs.New()
			disk.SetCapacity(0)
			h := p.start(disk, newFakeDestination(), func(options *Options) { options.MaxMemoryBytes = 8 << 10 })
			p.sendFrames(0, 3000, 0)
			h.destination.requireFrames(t, testStream, 0, 3000, 1)
			require.NoError(t, h.stop())
		})
	})
	t.Run("FailsTheStopDuringAnOutage", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			disk := memfs.New()
			disk.SetCapacity(0)
			h := p.start(disk, newPausedDestination(), nil)
			p.sendFrames(0, 100, 0)
			require.ErrorIs(t, h.stop(), syscall.ENOSPC)
		})
	})
	t.Run("UnreadableFileDelaysOnlyItsFrames", func(t *testing.T) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			disk := memfs.New()
			h := p.start(disk, newPausedDestination(), nil)
			p.sendFrames(0, 1000, 0)
			require.NoError(t, h.stop())
			var isRepaired atomic.Bool
			disk.InjectErrors(func(operation memfs.Operation) error {
				if operation.Name == "0000000000000000.segment" && !isRepaired.Load() {
					return syscall.EIO
				}
				return nil
			})
			restarted := p.start(disk, newFakeDestination(), nil)
			restarted.destination.requireFrames(t, testStream, 100, 1000, 1)
			require.Less(t, len(restarted.destination.getPoints(testStream)), 1000)
			isRepaired.Store(true)
			restarted.destination.requireFrames(t, testStream, 0, 1000, 1)
		})
	})
}

func TestBlockedDeviceDelaysNoOther(t *testing.T) {
	for name, prefixes := range map[string][2]string{"DamagedMetadata": {"new/", ""}, "RefusedWrites": {"", "new/"}} {
		t.Run(name, func(t *testing.T) {
			simulateDevices(t, func(t *testing.T, p *pipeDevices) {
				disk, destination := memfs.New(), newFakeDestination()
				destination.setFaults(prefixes[0], prefixes[1])
				addDevice := func(options *Options) {
					options.Devices = slices.Insert(options.Devices, 0, newPipeDevice("new"))
					for index := range 9 {
						options.Devices = append(options.Devices, newPipeDevice(fmt.Sprint("other", index)))
					}
					options.MaxSpoolBytes, options.MaxMemoryBytes = 200<<10, 100<<10 // The frames of all devices take 1 MB.
				}
				for start := 0; start < 5000; start += 2500 {
					h := p.start(disk, destination, addDevice)
					p.sendFrames(start, start+2500, 0)
					require.Equal(t, start+2500, len(destination.getPoints(testStream)))
					require.Zero(t, len(destination.getPoints("new/PMU/VA.magnitude")))
					if start == 0 {
						require.NoError(t, h.stop())
					}
				}
				destination.setFaults("", "")
				destination.requireFrames(t, "new/PMU/VA.magnitude", 0, 5000, 1)
			})
		})
	}
}

func TestBlockedDeviceWithAFullSpoolStopsNoOther(t *testing.T) {
	const deviceCount = 10
	for name, outageFrameCount := range map[string]int{"FilledByThatDevice": 0, "FilledByAnOutage": 3000} {
		t.Run(name, func(t *testing.T) {
			simulateDevices(t, func(t *testing.T, p *pipeDevices) {
				destination := newPausedDestination()
				destination.setFaults("new/", "")
				h := p.start(memfs.New(), destination, func(options *Options) {
					options.Devices = append(options.Devices, newPipeDevice("new"))
					for index := range deviceCount - 2 {
						options.Devices = append(options.Devices, newPipeDevice(fmt.Sprint("other", index)))
					}
					options.MaxSpoolBytes, options.MaxMemoryBytes = 200<<10, 200<<10
				})
				p.sendFrames(0, outageFrameCount, 0)
				destination.setPaused(false, nil)
				p.sendFrames(outageFrameCount, outageFrameCount+500, 0)
				if outageFrameCount > 0 {
					require.Less(t, h.spool.GetUsage().SyncedBytes, int64(100<<10), "the acknowledged frames have left the spool")
				}
				droppedCount := mapCounters(h.devices.ListReceivers())["site"].Get(source.DroppedFrames)
				p.sendFrames(outageFrameCount+500, 20_000, 0)
				require.Equal(t, droppedCount, mapCounters(h.devices.ListReceivers())["site"].Get(source.DroppedFrames))
				destination.requireFrames(t, testStream, outageFrameCount+500, 20_000, 1)

				droppedCount = mapCounters(h.devices.ListReceivers())["new"].Get(source.DroppedFrames)
				require.Positive(t, droppedCount)
				destination.setFaults("", "")
				time.Sleep(5 * time.Second)
				p.sendFrames(20_000, 20_100, 0)
				require.NoError(t, h.stop())
				require.Equal(t, 20_100-int(droppedCount), len(destination.getPoints("new/PMU/VA.magnitude")))
			})
		})
	}
}

// Each collector has only one repetition of the times, and both send their backlogs at once.
func TestBacklogsOfDifferentRepetitionsBothSurvive(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		destination := newPausedDestination()
		var disks []*memfs.Disk
		for repetition := range 2 {
			disk := memfs.New()
			h := p.start(disk, destination, nil)
			p.sendFrames(0, 200, 1000*repetition)
			disks = append(disks, h.kill(disk))
		}
		destination.setPaused(false, nil)
		for _, disk := range slices.Backward(disks) {
			require.NoError(t, p.start(disk, destination, nil).stop())
		}
		actual := destination.getVersions(testStream)
		for index := range 200 {
			require.Equal(t, []float64{float64(index), float64(1000 + index)}, actual[testframes.GetTime(index)])
		}
	})
}

func TestDeviceThatAnswersOnceLosesNoFrame(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		p.answersOnce = true
		h := p.start(memfs.New(), newFakeDestination(), nil)
		p.sendFrames(0, 1000, 0)
		require.NoError(t, h.stop())
		require.Zero(t, h.getCount(source.ConnectionFailures))
		h.destination.requireFrames(t, testStream, 0, 1000, 1)
	})
}

func TestCopyOfAssumedFramesStaysWithinTheMemoryLimit(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		p.answersOnce = true
		h := p.start(memfs.New(), newFakeDestination(), func(options *Options) { options.MaxMemoryBytes = 32 << 10 })
		p.sendFrames(0, 300, 0)
		require.Positive(t, h.devices.ListReceivers()[0].GetCopyBytes())
		p.sendFrames(300, 2000, 0)
		require.Zero(t, h.devices.ListReceivers()[0].GetCopyBytes())
		h.destination.requireFrames(t, testStream, 0, 2000, 1)
	})
}

// narrowLink is a Store that transmits one write every 100 ms, in the order of the calls.
type narrowLink struct{ *fakeDestination }

func (l narrowLink) OpenStreams(streams []series.Stream) (WriteRunFunc, error) {
	writeRun, err := l.fakeDestination.OpenStreams(streams)
	return func(ctx context.Context, run series.RunID, times []int64, values []float64) (sender.Ack, error) {
		time.Sleep(100 * time.Millisecond)
		return writeRun(ctx, run, times, values)
	}, err
}

func TestLiveFramesPrecedeTheBacklog(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		const backlogCount, liveCount = 120 * testframes.Rate, 5 * testframes.Rate
		disk, destination := memfs.New(), newFakeDestination()
		h := p.start(disk, newPausedDestination(), nil)
		p.sendFrames(0, backlogCount, 0)
		require.NoError(t, h.stop())

		p.start(disk, destination, func(options *Options) { options.Store = narrowLink{destination} })
		p.sendFrames(backlogCount, backlogCount+liveCount, 0)
		time.Sleep(time.Second)
		actual := destination.getPoints(testStream)
		require.Contains(t, actual, testframes.GetTime(backlogCount+liveCount-1))
		require.NotContains(t, actual, testframes.GetTime(backlogCount-1))
		time.Sleep(20 * time.Second)
		destination.requireFrames(t, testStream, 0, backlogCount+liveCount, 1)
	})
}

// The first and the third configuration have equal bytes, and the cluster is down until the third applies.
func TestLayoutThatReturnsDuringAnOutageGetsOtherStreams(t *testing.T) {
	simulateDevices(t, func(t *testing.T, p *pipeDevices) {
		disk := memfs.New()
		for index, names := range [][]string{{"", ""}, {""}} {
			p.config = testframes.BuildConfig(1, names...)
			h := p.start(disk, newPausedDestination(), nil)
			p.sendFrames(100*index, 100*index+100, 0)
			require.NoError(t, h.stop())
		}
		p.config = testframes.BuildConfig(1, "", "")
		h := p.start(disk, newFakeDestination(), nil)
		p.sendFrames(200, 300, 0)
		time.Sleep(10 * time.Second)
		require.Len(t, h.destination.getPoints("site/PMU/status"), 300)
		require.Len(t, h.destination.getPoints("site/PMU/phasor1.magnitude"), 100)
	})
}

func TestDeviceNameHasAPlacementKey(t *testing.T) {
	for deviceName, expected := range map[string]string{"north::pmu1": "north::pmu1/PMU/VA.magnitude", "pmu1::": "pmu1::PMU/VA.magnitude"} {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			h := p.start(memfs.New(), newFakeDestination(), func(options *Options) { options.Devices[0].Name = deviceName })
			p.sendFrames(0, 100, 0)
			h.destination.requireFrames(t, expected, 0, 100, 1)
		})
	}
}
