package collector

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// killSimulation runs successive collectors of one device step by step, on the clock of synctest.
type killSimulation struct {
	*Collector
	t           *testing.T
	address     string
	disk        *memfs.Disk
	destination *fakeDestination
	mirror      *mirror
	start       time.Time
	sentIndexes []int
}

func simulateKills(t *testing.T, network string, run func(*testing.T, *killSimulation)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(firstSecond, 0)))
		s := &killSimulation{t: t, address: network + "://device.invalid:1", disk: memfs.New(), destination: newFakeDestination(), start: time.Now()}
		s.runScript("K")
		run(t, s)
	})
}

func (s *killSimulation) restartCollector() {
	if s.Collector != nil {
		require.NoError(s.t, s.options.Spool.Close())
	}
	time.Sleep(time.Second)
	options := newIdleCollector(s.t, 1<<20, 1<<20).options
	options.Devices[0].Address, options.ConfirmationTimeout, options.Destination = s.address, testConfirmationTimeout, s.destination
	var err error
	options.Spool, err = s.disk.Open()
	require.NoError(s.t, err)
	s.Collector, err = New(options)
	require.NoError(s.t, err)
	s.loadHeldFrames()
	s.receivers[0].startSession(time.Now())
	s.mirror = &mirror{queue: s.queue}
}

// runScript takes one frame period for each symbol. A and B are configurations of one size, and a is A with a timestamp that is 0.5 s ahead.
// 0 and 1 are frames with that change bit, | is a reconnection, and a period is 2 s of silence. S saves the used times, and K is a kill and a restart.
func (s *killSimulation) runScript(script string) {
	for _, symbol := range script {
		index := int(time.Since(s.start) * testRate / time.Second)
		switch symbol {
		case 'K':
			s.restartCollector()
		case 'S':
			require.NoError(s.t, s.writeUsedTimes())
		case '|':
			s.receivers[0].startSession(time.Now())
		case '.':
			for range 2 * testRate {
				s.runScript(" ")
			}
		case '0', '1':
			s.sentIndexes = append(s.sentIndexes, index)
			data := encodeDataFrames(testIDCode, buildConfig(1, "VA"), uint16(symbol-'0')*changeBit, index, index+1)
			s.receivers[0].receiveBytes(new(c37118.Splitter), data, time.Now())
		case 'A', 'a', 'B':
			scale, sentAt := 1.0, time.Now()
			switch symbol {
			case 'a':
				sentAt = sentAt.Add(udpReorderWindow / 2)
			case 'B':
				scale = 2
			}
			frame := c37118test.BuildConfigFrames(c37118.TypeConfig2, testIDCode, buildConfig(scale, "VA"), 40)[0]
			frame.Seconds, frame.Fraction = uint32(sentAt.Unix()), uint32(sentAt.Nanosecond()/1000)
			s.receivers[0].receiveFrame(frame, time.Now())
		}
		time.Sleep(time.Second / testRate)
		s.enqueueBatches(false)
		_ = s.updateMirrors(s.mirror) // Some tests inject errors, and all check the stored frames.
	}
}

// sendFrames returns the configuration of each frame in the device's own stream, or - if it is absent.
func (s *killSimulation) sendFrames() string {
	d := startDispatcher(s.t, s.Collector)
	for _, next := range s.queue.entries {
		writes, err := (&sender{queue: s.queue, submit: d.submitBatches}).submitEntry(s.t.Context(), next)
		require.NoError(s.t, err)
		require.NoError(s.t, waitForAcks(s.t.Context(), writes.acks...))
	}
	var symbols []byte
	points := s.destination.getPoints(testStream)
	for _, index := range s.sentIndexes {
		symbols = append(symbols, "-AB"[int(points[getFrameTime(index)])/index])
	}
	return string(symbols)
}

func TestFramesThatWaitForAConfigurationSurviveAKill(t *testing.T) {
	for _, test := range []struct{ description, network, script, expected string }{
		{"short burst before the time of its configuration", "udp", "0a00.A.KA0A0.", "AAAAA"},
		{"within the reorder window", "udp", "0A00KA0A0.", "AAAAA"},
		{"no second answer", "tcp", "A00KA0.", "AAA"},
		{"permanent change bit", "tcp", "A1.1.KA1.", "AAA"},
		{"repeated kills", "tcp", "A00KKA0KA0.", "AAAA"},
		{"reconnection", "tcp", "A0A0S|A00KA0.", "AAAAA"},
		{"reconnection with another configuration", "tcp", "A0A0S|B00KB0.", "AABBB"},
		{"released frames", "tcp", "A00A0SKA0A0", "AAAAA"},
		{"change during the downtime", "tcp", "A00KB0B0", "--BB"},
		{"change among the waiting frames", "udp", "11B0KB0B0.", "---BB"},
	} {
		t.Run(test.description, func(t *testing.T) {
			simulateKills(t, test.network, func(t *testing.T, s *killSimulation) {
				s.runScript(test.script)
				require.Equal(t, test.expected, s.sendFrames())
				require.EqualValues(t, strings.Count(test.expected, "-"), s.receivers[0].counters.totals[undecodableFrames].Load())
				require.Empty(t, s.destination.getPoints("site/overlap1/PMU/status"))
			})
		})
	}
}

func TestKillDuringTheReleaseOfHeldFramesLosesNone(t *testing.T) {
	for operationCount := range 8 {
		simulateKills(t, "tcp", func(t *testing.T, s *killSimulation) {
			s.runScript("A0A0|A00")
			s.disk.InjectErrors(func(memfs.Operation) error {
				if operationCount--; operationCount < 0 {
					return syscall.EIO
				}
				return nil
			})
			s.receivers[0].startSession(time.Now())
			_ = s.updateMirrors(s.mirror) // The released frames are not in the queue yet.
			s.runScript(" ")
			s.disk.InjectErrors(nil)
			s.runScript("KA0A0")
			require.Equal(t, "AAAAAA", s.sendFrames())
		})
	}
}

func TestFailedWriteOfHeldFramesIsRepeated(t *testing.T) {
	simulateKills(t, "tcp", func(t *testing.T, s *killSimulation) {
		for _, script := range []string{"A0", "0"} {
			s.disk.InjectErrors(func(memfs.Operation) error { return syscall.EIO })
			s.runScript(script)
			s.disk.InjectErrors(nil)
			s.runScript(" ")
		}
		s.runScript("KA0.")
		require.Equal(t, "AAA", s.sendFrames())
	})
}

func TestCleanStopRemovesTheCopyOfReleasedFrames(t *testing.T) {
	simulateKills(t, "tcp", func(t *testing.T, s *killSimulation) {
		s.runScript("A00")
		s.enqueueBatches(true)
		require.NoError(t, s.saveHeldFrames())
		s.restartCollector()
		require.Empty(t, s.receivers[0].matcher.held)
	})
}

// restoreWithoutReadAccess returns the result of sendFrames for 2 accepted frames, 10 restored ones, and 2 that arrive over 1 s after the restart.
func restoreWithoutReadAccess(t *testing.T) (actual string) {
	simulateKills(t, "tcp", func(t *testing.T, s *killSimulation) {
		s.destination.isWriteOnly = true
		s.runScript("A0A0S|A" + strings.Repeat("0", 10))
		s.runScript("K" + strings.Repeat(" ", testRate+5) + "A0A0")
		actual = s.sendFrames()
		require.Equal(t, map[float64]int{0: 14}, s.destination.countStatuses())
	})
	return actual
}

func TestRestoredFramesDivertNoLaterFrameWithoutReadAccess(t *testing.T) {
	require.Equal(t, "AA", restoreWithoutReadAccess(t)[12:])
}

func TestRestoredFramesStayInTheirStreamsWithoutReadAccess(t *testing.T) {
	var err error
	if count := strings.Count(restoreWithoutReadAccess(t), "-"); count > 0 {
		err = fmt.Errorf("%d frames are in overlap1", count)
	}
	expectedfailure.RequireFailure(t, err, "10 frames are in overlap1")
}

func TestFramesBeforeTheFirstConfigurationAreDecodedAfterAKill(t *testing.T) {
	var err error
	simulateKills(t, "udp", func(_ *testing.T, s *killSimulation) {
		s.runScript("0a00KA0A0.")
		if actual := s.sendFrames(); actual != "AAAAA" {
			err = fmt.Errorf("the frames are stored as %s, and %d are undecoded", actual, s.receivers[0].counters.totals[undecodableFrames].Load())
		}
	})
	expectedfailure.RequireFailure(t, err, "the frames are stored as ---AA, and 3 are undecoded")
}

func TestDowntimeAfterRestoredFramesIsNoClockJump(t *testing.T) {
	simulateKills(t, "tcp", func(t *testing.T, s *killSimulation) {
		s.runScript("A00")
		time.Sleep(2 * maxClockStep)
		s.runScript("KA0A0.")
		require.Equal(t, "AAAA", s.sendFrames())
		require.Zero(t, s.receivers[0].counters.totals[clockJumps].Load())
	})
}

func TestRestoredFramesStayInTheirStreamsAfterASecondKill(t *testing.T) {
	var err error
	simulateKills(t, "tcp", func(_ *testing.T, s *killSimulation) {
		s.runScript("A0A0S|A" + strings.Repeat("0", 10) + "K.A0A0SKA0A0")
		s.sendFrames()
		if count := len(s.destination.getPoints("site/overlap1/PMU/status")); count > 0 {
			err = fmt.Errorf("%d frames are in overlap1", count)
		}
	})
	expectedfailure.RequireFailure(t, err, "10 frames are in overlap1")
}
