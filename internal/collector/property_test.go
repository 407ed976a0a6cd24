package collector

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

const (
	// One step of a simulation is one frame period.
	simulatedRate  = 10
	stepsPerMinute = 60 * simulatedRate
	stepCount      = 10 * stepsPerMinute
)

var simulatedChannels = []string{"VA", "VB", "IA", "IB"}

// computeSimulatedValue identifies both the channel and the step. It is even, so that the scale 2 can represent it.
func computeSimulatedValue(channel string, step int) float64 {
	return float64(2 * (step*len(simulatedChannels) + slices.Index(simulatedChannels, channel)))
}

func getStepTime(step int) time.Time {
	return time.Unix(firstSecond, int64(step)*int64(time.Second)/simulatedRate)
}

// collectorSimulation is a device, a network and a collector that runs without goroutines on a simulated clock.
type collectorSimulation struct {
	t      *testing.T
	random *rand.Rand

	isTCP, isCommanded, announcesChanges, sendsConfigAtChange, hasFaults bool
	configPhase                                                          int
	changeSteps                                                          []int
	configs                                                              []*c37118.Config // For each step so far.

	// inTransit holds the frames by the step of their arrival, and socket those that the collector has not read.
	inTransit                          map[int][]c37118.Frame
	socket                             []c37118.Frame
	outageEnd, pauseEnd, nextStartStep int

	spool         vfs.FS
	destination   *fakeDestination
	collector     *Collector // Nil while it is stopped.
	sender        *sender
	archive       *undecodedArchive
	receivedSteps map[int]bool
}

func newCollectorSimulation(t *testing.T, seed uint64) *collectorSimulation {
	random := rand.New(rand.NewPCG(seed, 0))
	spool, err := memfs.New().Open()
	require.NoError(t, err)
	s := &collectorSimulation{
		t: t, random: random, isTCP: seed%3 == 0, isCommanded: seed%3 <= 1, hasFaults: seed%4 != 0,
		announcesChanges: random.IntN(2) == 0, sendsConfigAtChange: random.IntN(2) == 0, configPhase: random.IntN(stepsPerMinute),
		inTransit: map[int][]c37118.Frame{}, spool: spool, destination: newFakeDestination(), receivedSteps: map[int]bool{},
	}
	for step := 2*stepsPerMinute + random.IntN(6*stepsPerMinute); step < stepCount-2*stepsPerMinute; step += 2*stepsPerMinute + random.IntN(3*stepsPerMinute) {
		s.changeSteps = append(s.changeSteps, step)
	}
	return s
}

func (s *collectorSimulation) drawFault(meanStepCount int) bool {
	return s.hasFaults && s.random.IntN(meanStepCount) == 0
}

func (s *collectorSimulation) sendFrame(step int, frameType c37118.FrameType, body []byte) {
	now := getStepTime(step)
	frame := c37118.Frame{Type: frameType, IDCode: testIDCode, Seconds: uint32(now.Unix()), Fraction: uint32(now.Nanosecond() / 1000), Body: body}
	isLost := !s.isTCP && (s.drawFault(30) || frameType != c37118.TypeData && s.drawFault(4))
	for isSent := step >= s.outageEnd && !isLost; isSent; isSent = !s.isTCP && s.drawFault(30) {
		arrivalStep := step
		if !s.isTCP && s.drawFault(3) {
			arrivalStep += s.random.IntN(5)
		}
		s.inTransit[arrivalStep] = append(s.inTransit[arrivalStep], frame)
	}
}

func (s *collectorSimulation) sendConfig(step int) {
	s.sendFrame(step, c37118.TypeConfig2, c37118test.EncodeConfig(c37118.TypeConfig2, s.configs[step]))
}

func (s *collectorSimulation) runDevice(step int) {
	isChange := slices.Contains(s.changeSteps, step)
	if step == 0 || isChange {
		var channels []string
		for _, index := range s.random.Perm(len(simulatedChannels))[:2+s.random.IntN(4)/3] {
			channels = append(channels, simulatedChannels[index])
		}
		s.configs = append(s.configs, buildConfig(float64(1+s.random.IntN(2)), channels...))
		s.configs[step].DataRate, s.configs[step].Stations[0].ChangeCount = simulatedRate, uint16(slices.Index(s.changeSteps, step)+1)
	} else {
		s.configs = append(s.configs, s.configs[step-1])
	}
	if isChange && s.sendsConfigAtChange || !s.isCommanded && step%stepsPerMinute == s.configPhase {
		s.sendConfig(step)
	}
	var status uint16
	for _, flagStart := range s.changeSteps {
		if s.announcesChanges {
			flagStart -= stepsPerMinute
		}
		if step >= flagStart && step < flagStart+stepsPerMinute {
			status = changeBit
		}
	}
	words := []uint16{status}
	for _, phasor := range s.configs[step].Stations[0].Phasors {
		words = append(words, uint16(computeSimulatedValue(phasor.Name, step)*1e5/phasor.Scale.Multiplier), 0)
	}
	s.sendFrame(step, c37118.TypeData, c37118test.Pack(append(words, 0, 0)))
}

func (s *collectorSimulation) startCollector(now time.Time) {
	device := Device{Name: "site", IDCode: testIDCode, Address: "udp://device.invalid:1"}
	if s.isTCP {
		device.Address = "tcp://device.invalid:1"
	}
	c, err := New(Options{
		Devices: []Device{device}, Destination: s.destination, Logger: slog.New(slog.DiscardHandler),
		Spool: s.spool, MaxMemoryBytes: 1 << 30, MaxSpoolBytes: 1 << 30, ConfirmationTimeout: testConfirmationTimeout,
	})
	require.NoError(s.t, err)
	c.loadHeldFrames()
	c.receivers[0].startSession(now)
	s.sender = &sender{queue: c.queue, submit: startDispatcher(s.t, c).submitBatches}
	s.collector, s.archive = c, &undecodedArchive{queue: c.queue, lastFiles: map[*receiver]undecodedFile{}}
}

func (s *collectorSimulation) enqueueBatches(now time.Time, isFinal bool) {
	if batches := s.collector.receivers[0].takeBatches(now, isFinal); len(batches) > 0 {
		require.True(s.t, s.collector.queue.add(batches, now))
	}
	require.NoError(s.t, s.archive.saveFrames(s.collector.receivers))
}

func (s *collectorSimulation) stopCollector(now time.Time) {
	s.enqueueBatches(now, true)
	require.NoError(s.t, s.collector.queue.spoolEntries(now))
	require.NoError(s.t, s.collector.saveHeldFrames())
	require.NoError(s.t, s.collector.writeUsedTimes())
	s.collector, s.socket = nil, nil
}

func (s *collectorSimulation) sendBacklog() {
	q := s.collector.queue
	var acks []Ack
	for next := q.peekUnsent(); next != nil; next = q.peekUnsent() {
		writes, err := s.sender.submitEntry(s.t.Context(), next)
		require.NoError(s.t, err)
		q.markSubmitted(next, writes)
		acks = append(acks, writes.acks...)
	}
	require.NoError(s.t, waitForAcks(s.t.Context(), acks...))
	require.NoError(s.t, q.removeAcknowledged())
}

func getFrameStep(frame c37118.Frame) int {
	return int(frame.Seconds-firstSecond)*simulatedRate + int(frame.Fraction)*simulatedRate/1e6
}

func (s *collectorSimulation) runCollector(step int) {
	now := getStepTime(step)
	if s.collector == nil && step >= s.nextStartStep {
		s.startCollector(now)
	}
	if s.collector == nil {
		return
	}
	if s.socket = append(s.socket, s.inTransit[step]...); step < s.pauseEnd {
		s.socket = s.socket[:min(len(s.socket), 20*simulatedRate)]
		return
	}
	s.enqueueBatches(now, false) // After a pause, this can precede the reader.
	r := s.collector.receivers[0]
	for _, frame := range s.socket {
		if r.receiveBytes(new(c37118.Splitter), frame.AppendTo(nil), now); frame.Type == c37118.TypeData {
			s.receivedSteps[getFrameStep(frame)] = true
		}
	}
	if s.socket = nil; slices.Contains(r.selectCommands(now), c37118.CommandSendConfig2) && s.isCommanded {
		delete(s.inTransit, step)
		s.sendConfig(step)
		s.socket = s.inTransit[step]
	}
	switch faultEnd := step + 1 + s.random.IntN([]int{2, 10, 90}[s.random.IntN(3)]*simulatedRate); {
	case s.drawFault(5 * stepsPerMinute):
		s.pauseEnd = faultEnd
	case s.drawFault(5 * stepsPerMinute):
		s.outageEnd = faultEnd
	case s.drawFault(5 * stepsPerMinute):
		s.stopCollector(now)
		s.nextStartStep = faultEnd
	case s.random.IntN(100) == 0:
		s.sendBacklog()
	}
}

// listKeptSteps returns the steps of the data frames in the spool's files with suffix.
func (s *collectorSimulation) listKeptSteps(suffix string) map[int]bool {
	names, err := s.spool.List()
	require.NoError(s.t, err)
	steps := map[int]bool{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
		content, err := vfs.ReadFile(s.spool, name)
		require.NoError(s.t, err)
		new(c37118.Splitter).Push(content, func(frame c37118.Frame) {
			if frame.Type == c37118.TypeData {
				steps[getFrameStep(frame)] = true
			}
		})
	}
	return steps
}

// checkFrames returns the number of frames that are kept undecoded.
func (s *collectorSimulation) checkFrames() int {
	for name := range s.destination.points {
		require.NotContains(s.t, name, "overlap", "the device's clock is correct")
	}
	undecoded, held := s.listKeptSteps(undecodedSuffix), s.listKeptSteps(heldSuffix)
	for step, config := range s.configs {
		frameTime := getStepTime(step).UnixNano()
		_, isStored := s.destination.points["site/time_quality"][frameTime]
		if s.receivedSteps[step] != cmp.Or(isStored, undecoded[step], held[step]) {
			s.t.Fatalf("step %d: received=%t stored=%t undecoded=%t held=%t", step, s.receivedSteps[step], isStored, undecoded[step], held[step])
		}
		for _, channel := range simulatedChannels {
			isExpected := isStored && slices.ContainsFunc(config.Stations[0].Phasors, func(phasor c37118.Phasor) bool { return phasor.Name == channel })
			actual, exists := s.destination.points["site/PMU/"+channel+".magnitude"][frameTime]
			if expected := computeSimulatedValue(channel, step); exists != isExpected || exists && actual != expected {
				s.t.Fatalf("step %d: %s is %v (stored=%t), expected %v (stored=%t); changes at %d", step, channel, actual, exists, expected, isExpected, s.changeSteps)
			}
		}
	}
	if !s.hasFaults && (s.isCommanded || len(s.changeSteps) == 0) {
		require.Zero(s.t, len(undecoded)+len(held), "every frame has a known configuration")
	}
	return len(undecoded)
}

// The network loses, reorders and repeats frames, the device changes its configuration under either convention for the
// change bit, and the collector is paused and restarted.
func TestEachReceivedFrameIsStoredCorrectlyOrKeptUndecoded(t *testing.T) {
	var receivedCount, undecodedCount int
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newCollectorSimulation(t, seed)
			for step := range stepCount {
				s.runDevice(step)
				s.runCollector(step)
			}
			if s.collector != nil {
				s.stopCollector(getStepTime(stepCount))
			}
			s.startCollector(getStepTime(stepCount))
			s.sendBacklog()
			s.stopCollector(getStepTime(stepCount))
			receivedCount, undecodedCount = receivedCount+len(s.receivedSteps), undecodedCount+s.checkFrames()
		})
	}
	t.Logf("%d of %d received frames are undecoded", undecodedCount, receivedCount)
	require.LessOrEqual(t, undecodedCount, receivedCount/20)
}
