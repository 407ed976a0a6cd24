package c37118source

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

// killSimulation runs successive receivers of one device.
type killSimulation struct {
	*Receiver
	t           *testing.T
	network     string
	now         time.Time
	log         []byte
	sentIndexes []int
	stored      map[int64]float64
	undecoded   []source.UndecodedFrames
}

func newKillSimulation(t *testing.T, network string) *killSimulation {
	s := &killSimulation{t: t, network: network, now: time.Unix(testframes.FirstSecond, 0), stored: map[int64]float64{}}
	s.runScript("K")
	return s
}

// applyHeldLog returns log after the changes of output.
func applyHeldLog(log []byte, output source.Output) []byte {
	if output.ReplacesHeldLog {
		return output.HeldLog
	}
	return append(log, output.HeldLog...)
}

// runScript takes one frame period for each symbol. A and B are configurations of one size, and a is A with a timestamp that is 0.5 s ahead.
// 0 and 1 are frames with that change bit, | is a reconnection, and a period is 2 s of silence. K is a kill and a restart.
// The result has the configuration of each frame so far, or - if it is not stored.
func (s *killSimulation) runScript(script string) string {
	for _, symbol := range script {
		index := int((s.now.UnixNano() - testframes.GetTime(0)) * testframes.Rate / 1e9)
		switch symbol {
		case 'K':
			s.Receiver, s.now = newTestReceiver(s.network), s.now.Add(time.Second)
			s.RestoreHeldFrames(s.log, s.now)
			s.startSession(s.now)
		case '|':
			s.startSession(s.now)
		case '.':
			s.runScript(strings.Repeat(" ", 2*testframes.Rate))
		case '0', '1':
			s.sentIndexes = append(s.sentIndexes, index)
			s.receiveBytes(new(c37118.Splitter), testframes.EncodeData(testframes.IDCode, testframes.BuildConfig(1, "VA"), uint16(symbol-'0')*testframes.ChangeBit, index, index+1), s.now)
		case 'A', 'a', 'B':
			scale, sentAt := 1.0, s.now
			switch symbol {
			case 'a':
				sentAt = sentAt.Add(udpReorderWindow / 2)
			case 'B':
				scale = 2
			}
			frame := c37118test.BuildConfigFrames(c37118.TypeConfig2, testframes.IDCode, testframes.BuildConfig(scale, "VA"), 40)[0]
			frame.Seconds, frame.Fraction = uint32(sentAt.Unix()), uint32(sentAt.Nanosecond()/1000)
			s.receiveFrame(frame, s.now)
		}
		s.now = s.now.Add(time.Second / testframes.Rate)
		output := s.TakeOutput(s.now, false)
		addMagnitudes(s.t, s.stored, output.Batches)
		s.log, s.undecoded = applyHeldLog(s.log, output), append(s.undecoded, output.Undecoded...)
	}
	var symbols []byte
	for _, index := range s.sentIndexes {
		symbols = append(symbols, "-AB"[int(s.stored[testframes.GetTime(index)])/index])
	}
	return string(symbols)
}

func TestFramesThatWaitForAConfigurationSurviveAKill(t *testing.T) {
	for _, test := range []struct{ description, network, script, expected string }{
		{"short burst before the time of its configuration", "udp", "0a00.A.KA0A0.", "AAAAA"},
		{"before the time of the first configuration", "udp", "0a00KA0A0.", "AAAAA"},
		{"before the time of the first configuration, twice", "udp", "0a00KKA0A0.", "AAAAA"},
		{"within the reorder window", "udp", "0A00KA0A0.", "AAAAA"},
		{"no second answer", "tcp", "A00KA0.", "AAA"},
		{"permanent change bit", "tcp", "A1.1.KA1.", "AAA"},
		{"repeated kills", "tcp", "A00KKA0KA0.", "AAAA"},
		{"reconnection", "tcp", "A0A0|A00KA0.", "AAAAA"},
		{"reconnection with another configuration", "tcp", "A0A0|B00KB0.", "AABBB"},
		{"released frames", "tcp", "A00A0KA0A0", "AAAAA"},
		{"second kill after the release", "tcp", "A0A0|A000K.A0A0KA0A0", "AAAAAAAAA"},
		{"change during the downtime", "tcp", "A00KB0B0", "--BB"},
		{"change among the waiting frames", "udp", "11B0KB0B0.", "--BBB"},
	} {
		t.Run(test.description, func(t *testing.T) {
			s := newKillSimulation(t, test.network)
			require.Equal(t, test.expected, s.runScript(test.script))
			require.EqualValues(t, strings.Count(test.expected, "-"), s.counters.Get(source.UndecodableFrames))
			require.Empty(t, s.log)
		})
	}
}

func TestHeldLog(t *testing.T) {
	t.Run("OfRelease040", func(t *testing.T) {
		s, config := newKillSimulation(t, "tcp"), testframes.BuildConfig(1, "VA")
		s.log = append(testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, config), testframes.EncodeData(testframes.IDCode, config, 0, 1, 3)...)
		s.sentIndexes = []int{1, 2}
		require.Equal(t, "--", s.runScript("K."))
		require.Equal(t, "AAAA", s.runScript("A0A0"))
	})
	t.Run("IsImportable", func(t *testing.T) {
		s := newKillSimulation(t, "tcp")
		require.Equal(t, "---", s.runScript("A11.1"))
		require.Len(t, readCapture(t, s.log), 3)
	})
	t.Run("DowntimeIsNoClockJump", func(t *testing.T) {
		s := newKillSimulation(t, "tcp")
		s.runScript("A00")
		s.now = s.now.Add(2 * maxClockStep)
		require.Equal(t, "AAAA", s.runScript("KA0A0."))
		require.Zero(t, s.counters.Get(source.ClockJumps))
	})
	t.Run("ShrinksAfterExpiry", func(t *testing.T) {
		s := newKillSimulation(t, "tcp")
		for range 20 {
			s.runScript(strings.Repeat("0", 1000))
			s.ExpireHeldFrames(s.now.Add(maxHoldDuration - time.Second))
		}
		require.Less(t, len(s.log), 4*minStaleLogBytes)
	})
}
