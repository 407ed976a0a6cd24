package c37118source

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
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
	return time.Unix(testframes.FirstSecond, int64(step)*int64(time.Second)/simulatedRate)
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

	receiver *Receiver // Nil while the collector is stopped.
	heldLog  []byte
	// untakenSteps has the frames that a kill loses.
	untakenSteps                  []int
	receivedSteps, undecodedSteps map[int]bool
	storedFrames                  map[int64][]map[string]float64
}

func newCollectorSimulation(t *testing.T, seed uint64) *collectorSimulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &collectorSimulation{
		t: t, random: random, isTCP: seed%3 == 0, isCommanded: seed%3 <= 1, hasFaults: seed%4 != 0,
		announcesChanges: random.IntN(2) == 0, sendsConfigAtChange: random.IntN(2) == 0, configPhase: random.IntN(stepsPerMinute),
		inTransit: map[int][]c37118.Frame{}, receivedSteps: map[int]bool{}, undecodedSteps: map[int]bool{}, storedFrames: map[int64][]map[string]float64{},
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
	frame := c37118.Frame{Type: frameType, IDCode: testframes.IDCode, Seconds: uint32(now.Unix()), Fraction: uint32(now.Nanosecond() / 1000), Body: body}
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
		s.configs = append(s.configs, testframes.BuildConfig(float64(1+s.random.IntN(2)), channels...))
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
			status = testframes.ChangeBit
		}
	}
	words := []uint16{status}
	for _, phasor := range s.configs[step].Stations[0].Phasors {
		words = append(words, uint16(computeSimulatedValue(phasor.Name, step)*1e5/phasor.Scale.Multiplier), 0)
	}
	s.sendFrame(step, c37118.TypeData, c37118test.Pack(append(words, 0, 0)))
}

func (s *collectorSimulation) startCollector(now time.Time) {
	if s.receiver = newTestReceiver("udp"); s.isTCP {
		s.receiver = newTestReceiver("tcp")
	}
	s.receiver.RestoreHeldFrames(s.heldLog, now)
	s.receiver.startSession(now)
}

func addDataSteps(steps map[int]bool, frames []byte) {
	new(c37118.Splitter).Push(frames, func(frame c37118.Frame) {
		if frame.Type == c37118.TypeData {
			steps[getFrameStep(frame)] = true
		}
	})
}

func (s *collectorSimulation) takeOutput(now time.Time, isFinal bool) {
	output := s.receiver.TakeOutput(now, isFinal)
	visitFrames(s.t, output.Batches, func(frameTime int64, magnitudes map[string]float64) {
		s.storedFrames[frameTime] = append(s.storedFrames[frameTime], magnitudes)
	})
	for _, undecoded := range output.Undecoded {
		addDataSteps(s.undecodedSteps, undecoded.Frames)
	}
	for _, step := range s.untakenSteps {
		s.receivedSteps[step] = true
	}
	s.heldLog, s.untakenSteps = applyHeldLog(s.heldLog, output), nil
}

func (s *collectorSimulation) stopCollector(now time.Time, isKill bool) {
	if !isKill {
		s.takeOutput(now, true)
	}
	s.receiver, s.socket, s.untakenSteps = nil, nil, nil
}

func getFrameStep(frame c37118.Frame) int {
	return int(frame.Seconds-testframes.FirstSecond)*simulatedRate + int(frame.Fraction)*simulatedRate/1e6
}

func (s *collectorSimulation) runCollector(step int) {
	now := getStepTime(step)
	if s.receiver == nil && step >= s.nextStartStep {
		s.startCollector(now)
	}
	if s.receiver == nil {
		return
	}
	if s.socket = append(s.socket, s.inTransit[step]...); step < s.pauseEnd {
		s.socket = s.socket[:min(len(s.socket), 20*simulatedRate)]
		return
	}
	s.takeOutput(now, false) // After a pause, this can precede the reader.
	r := s.receiver
	for _, frame := range s.socket {
		if r.receiveBytes(new(c37118.Splitter), frame.AppendTo(nil), now); frame.Type == c37118.TypeData {
			s.untakenSteps = append(s.untakenSteps, getFrameStep(frame))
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
		s.stopCollector(now, s.random.IntN(2) == 0)
		s.nextStartStep = faultEnd
	case r.checkHeldFrames(now) != nil:
		r.startSession(now)
	}
}

// checkFrames returns the number of frames that are kept undecoded.
func (s *collectorSimulation) checkFrames() int {
	undecoded, held := s.undecodedSteps, map[int]bool{}
	addDataSteps(held, s.heldLog)
	for step, config := range s.configs {
		versions := s.storedFrames[getStepTime(step).UnixNano()]
		if s.receivedSteps[step] != cmp.Or(len(versions) > 0, undecoded[step], held[step]) {
			s.t.Fatalf("step %d: received=%t stored=%d undecoded=%t held=%t", step, s.receivedSteps[step], len(versions), undecoded[step], held[step])
		}
		expected := map[string]float64{}
		for _, phasor := range config.Stations[0].Phasors {
			expected[phasor.Name] = computeSimulatedValue(phasor.Name, step)
		}
		for _, actual := range versions {
			if !maps.Equal(actual, expected) {
				s.t.Fatalf("step %d is stored as %v, expected %v; changes at %d", step, actual, expected, s.changeSteps)
			}
		}
	}
	if !s.hasFaults && (s.isCommanded || len(s.changeSteps) == 0) {
		require.Zero(s.t, len(undecoded)+len(held), "every frame has a known configuration")
	}
	return len(undecoded)
}

// The network loses, reorders and repeats frames, the device changes its configuration under either convention for the
// change bit, and the collector is paused, killed and restarted.
func TestEachReceivedFrameIsStoredCorrectlyOrKeptUndecoded(t *testing.T) {
	var receivedCount, undecodedCount int
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newCollectorSimulation(t, seed)
			for step := range stepCount {
				s.runDevice(step)
				s.runCollector(step)
			}
			if s.receiver != nil {
				s.stopCollector(getStepTime(stepCount), false)
			}
			receivedCount, undecodedCount = receivedCount+len(s.receivedSteps), undecodedCount+s.checkFrames()
		})
	}
	t.Logf("%d of %d received frames are undecoded", undecodedCount, receivedCount)
	require.LessOrEqual(t, undecodedCount, receivedCount/20)
}
