package collector

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func listFiles(t *testing.T, disk *memfs.Disk) string {
	directory, err := disk.Clone().Open()
	require.NoError(t, err)
	names, err := directory.List()
	require.NoError(t, err)
	return strings.Join(names, " ")
}

func TestRecovery(t *testing.T) {
	for name, run := range map[string]func(*testing.T, *pipeDevices){
		"CorruptFile": checkCorruptFile, "EmptyFileOfAKill": checkEmptyFileOfAKill, "HeldFramesAtAKill": checkHeldFramesAtAKill,
		"HeldFramesAtAStop": checkHeldFramesAtAStop, "ConfigurationOfANewConnection": checkConfigurationOfANewConnection,
		"DamagedMetadata": checkDamagedMetadata,
	} {
		t.Run(name, func(t *testing.T) { simulateDevices(t, run) })
	}
}

func checkCorruptFile(t *testing.T, p *pipeDevices) {
	disk := memfs.New()
	h := p.start(disk, newPausedDestination(), nil)
	p.sendFrames(0, 1000, 0)
	require.NoError(t, h.stop())
	require.NoError(t, disk.FlipBit("0000000000000000.segment", 400))

	restarted := p.start(disk, newFakeDestination(), nil)
	restarted.destination.requireFrames(t, testStream, 100, 1000, 1)
	require.NoError(t, restarted.stop())
	require.EqualValues(t, 1, restarted.spool.GetUsage().CorruptFileCount)
	require.Contains(t, restarted.log.String(), "checksum mismatch")
	require.Contains(t, listFiles(t, disk), ".segment.corrupt")
}

func checkEmptyFileOfAKill(t *testing.T, p *pipeDevices) {
	disk := memfs.New()
	h := p.start(disk, newPausedDestination(), nil)
	p.sendFrames(0, 170, 0)
	_, err := h.options.Spool.Create("0000000000001000.open")
	require.NoError(t, err)

	restarted := p.start(h.kill(disk), newFakeDestination(), nil)
	restarted.destination.requireFrames(t, testStream, 0, 170, 1)
	require.NoError(t, restarted.stop())
	require.Zero(t, restarted.spool.GetUsage())
	require.EqualValues(t, 1, restarted.gatherCounters(t)[metricPrefix+"unclean_stops_total"])
}

// The frames wait for a confirmation, and the first writes of their file fail.
func checkHeldFramesAtAKill(t *testing.T, p *pipeDevices) {
	p.answersOnce = true
	disk, destination := memfs.New(), newFakeDestination()
	h := p.start(disk, destination, nil)
	disk.InjectErrors(func(memfs.Operation) error { return syscall.EIO })
	p.sendFrames(0, 10, 0)
	disk.InjectErrors(nil)
	p.sendFrames(10, 20, 0)
	require.Zero(t, h.getCount(source.ReceivedFrames))

	restarted := p.start(h.kill(disk), newFakeDestination(), nil)
	p.sendFrames(50, 200, 0)
	restarted.destination.requireFrames(t, testStream, 0, 20, 1)
	require.Zero(t, restarted.getCount(source.UndecodableFrames))
}

func checkHeldFramesAtAStop(t *testing.T, p *pipeDevices) {
	p.answersOnce = true
	disk := memfs.New()
	h := p.start(disk, newFakeDestination(), nil)
	p.sendFrames(0, 10, 0)
	require.Contains(t, listFiles(t, disk), ".held")
	require.NoError(t, h.stop())
	h.destination.requireFrames(t, testStream, 0, 10, 1)
	require.NotContains(t, listFiles(t, disk), ".held", "the stop has released the frames")
}

// The change bit makes the frames wait, and the device answers no second request on a connection.
func checkConfigurationOfANewConnection(t *testing.T, p *pipeDevices) {
	const changeIndex, frameCount = 200, 80 * testframes.Rate
	p.answersOnce = true
	h := p.start(memfs.New(), newFakeDestination(), nil)
	p.sendFrames(0, changeIndex, 0)
	p.status = testframes.ChangeBit
	p.sendFrames(changeIndex, frameCount, 0)
	require.NoError(t, h.stop())
	require.Equal(t, 1, h.getCount(source.ConnectionFailures))
	require.Contains(t, h.log.String(), "have waited for a configuration frame")
	h.destination.requireFrames(t, testStream, 0, 70*testframes.Rate, 1)
	require.Zero(t, h.getCount(source.UndecodableFrames))
}

// Each collector receives another factor. The frames with 4 arrive while the cluster cannot say who owns a name.
func checkDamagedMetadata(t *testing.T, p *pipeDevices) {
	const frameCount = 20
	disk, destination, expected := memfs.New(), newFakeDestination(), map[string]int{}
	factors := []int32{2, 3, 4, 3}
	for index, factor := range factors {
		p.config = testframes.BuildConfig(1, "VA")
		p.config.Stations[0].Analogs = []c37118.Analog{{Name: "MW", UserFactor: factor}}
		destination.setFaults(map[int32]string{4: "site/"}[factor], "")
		h := p.start(disk, destination, nil)
		p.sendFrames(index*frameCount, (index+1)*frameCount, 0)
		require.NoError(t, h.stop())
		if expected[fmt.Sprint(factor)] += frameCount; factor == 4 {
			require.Len(t, destination.getPoints(testStream), index*frameCount, "the frames wait in the spool")
		}
	}
	destination.requireFrames(t, testStream, 0, len(factors)*frameCount, 1)
	actual := map[string]int{}
	for _, stream := range destination.streams {
		if factor := stream.Tags["user_factor"]; factor != "" {
			actual[factor] = len(destination.getPoints(stream.Name))
			for frameTime := range destination.getPoints(stream.Name) {
				index := (frameTime - testframes.GetTime(0)) / (testframes.GetTime(frameCount) - testframes.GetTime(0))
				require.Equal(t, fmt.Sprint(factors[index]), factor, stream.Name)
			}
		}
	}
	require.Equal(t, expected, actual)
}

// Disk operations and writes fail at random, times repeat, and the collector is killed once.
func TestRandomFaultsLoseNoVersion(t *testing.T) {
	for seed := range uint64(20) {
		simulateDevices(t, func(t *testing.T, p *pipeDevices) {
			random, diskRandom := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			var mutex sync.Mutex
			injectError := func(memfs.Operation) error {
				mutex.Lock()
				defer mutex.Unlock()
				return map[int]error{0: syscall.EIO}[diskRandom.IntN(20)]
			}
			disk, destination, expected := memfs.New(), newPausedDestination(), map[int64][]float64{}
			h, killStep := p.start(disk, destination, nil), 10+random.IntN(30)
			for step := range 50 {
				if step == killStep {
					disk.InjectErrors(nil)
					time.Sleep(time.Second)
					disk = h.kill(disk)
					h = p.start(disk, destination, nil)
				}
				disk.InjectErrors(injectError)
				start := 5*step + random.IntN(10)
				p.sendFrames(start, start+10, 1000*step)
				for index := start; index < start+10; index++ {
					expected[testframes.GetTime(index)] = append(expected[testframes.GetTime(index)], float64(index+1000*step))
				}
				if random.IntN(4) == 0 {
					destination.setPaused(true, []error{nil, errors.New("the write failed")}[random.IntN(2)])
				}
			}
			disk.InjectErrors(nil)
			destination.setPaused(false, nil)
			require.NoError(t, h.stop())
			actual := destination.getVersions(testStream)
			require.Len(t, actual, len(expected), "seed=%d", seed)
			for frameTime, values := range expected {
				require.ElementsMatch(t, values, actual[frameTime], "seed=%d", seed)
			}
			require.Equal(t, "channels.json layouts.json stations.json", listFiles(t, disk), "seed=%d", seed)
		})
	}
}
